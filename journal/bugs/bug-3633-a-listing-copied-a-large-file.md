# Bug 3633: a listing had a large file copied

**Who found it.** An independent test of the mends of [the program's view](../the-programs-view.md).

**How it showed.** `head field.map; rm *.tmp` got no result, since the file was too large to copy.

**Cause.** A large file that is only read is a link, which a listing would show. So it was copied first.

**Mend.** It becomes an empty file of the right size again, and is lent anew at its next opening. A thread that the tracer has let go may not have opened it yet, and would read zeros. So this is done only once [each such call has ended](bug-3639-a-waiting-reader-had-a-file-copied.md).

**Test.** `TestAListingHasNoLargeFileCopied`, which failed first.

**Cost.** If a listing meets such a call, the file is still copied.
