# Bug 2316: a mount below `dir` failed every task

**How it showed.** An independent test of other filesystems found it. After something was mounted below a large `dir`, every task failed with "invalid argument", and the program was blamed.

**Cause.** The worker kept the outcome of one trial for ever, and took the launcher's status 126 for the program's.

**Mend.** There is no trial. The worker reads the table of mounts whenever that changes. A launcher that fails says so through a pipe of its own, and the task is then repeated with copies, or handed back.

**Test.** `TestAnOverlayThatCannotBeMountedIsNotTheProgramsFailure`.

**Cost.** See [the program's view](../the-programs-view.md).
