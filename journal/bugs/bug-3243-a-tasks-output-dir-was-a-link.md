# Bug 3243: a resident task's `output_dir` was a link

**How it showed.** An independent test of the mends found it, before any release had it. `find` saw none of a task's two files there, in 6 of 6 `ok` outputs.

**Cause.** The mend of bug 2121 made each task's path a link to the process's directory.

**Mend.** The link is the last part but one, so the path ends in the directory itself.

**Test.** `TestAResidentTasksOutputDirIsADirectoryLikeAnyOther`, which failed first.

**Cost.** None.
