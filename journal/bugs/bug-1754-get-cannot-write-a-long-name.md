# Bug 1754: `get --dir` could not write a long name

**How it showed.** The check of the promises found it, with a name of 254 bytes.

**Cause.** The temporary name was the file's with up to 20 bytes more.

**Mend.** The temporary name is short and random.

**Test.** `TestAFileWithTheLongestNameIsSaved`, which was expected to fail.

**Cost.** None.
