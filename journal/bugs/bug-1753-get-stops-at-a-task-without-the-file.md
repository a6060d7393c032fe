# Bug 1753: `get --file` stopped at a task without that file

**How it showed.** The check of the promises found it. The command exited 4, with the other tasks' files unfetched.

**Cause.** Every 404 ended the command.

**Mend.** If the task's list of files confirms the 404, it is counted, and the rest are fetched. The command still exits 4 if no task has the file, or if the tasks were asked for by number.

**Test.** `TestATaskWithoutTheFileStopsNoOther`.

**Cost.** One request for each such task.
