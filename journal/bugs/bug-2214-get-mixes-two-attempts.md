# Bug 2214: `get` mixed two attempts' files

**How it showed.** An independent test of the clients found it. After a redo, the same `get --dir` left two files of the incomplete attempt beside the replacement's two.

**Cause.** It wrote into the old directory.

**Mend.** A task's files are fetched into a new directory, which then takes the old one's place. The old one also goes if the replacement has no files, and so does the output if the replacement is a failure.

**Test.** `TestATasksFilesReplaceAnotherAttempts`.

**Cost.** Room for one task's files twice. A user's own files in that directory are removed.
