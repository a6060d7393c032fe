# Bug 2118: a resident program's output directory was replaced under it

**How it showed.** An independent test of ordinary programs found it. A resident program changed into `$BUTTERFLY_OUTPUT_DIR` once. After its first task it could create no file there, and only complained, as ROOT does. Of 40 `ok` results, 36 lacked their file.

**Cause.** After each task with files, the worker removed the directory and made another.

**Mend.** It is emptied in place. If it goes between tasks, the process is replaced. [Bug 2121](bug-2121-a-late-file-was-the-next-frames.md) says how one directory is kept from mixing tasks.

**Test.** `TestAResidentProgramMayStayInItsOutputDirectory`, which failed first.

**Cost.** None.
