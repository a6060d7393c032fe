# Bug 2106: one task's writes reached the next

**How it showed.** An independent test of ordinary programs found it. After `cp -a settings/STREAM/. .`, 16 of 20 outputs used another stream's file.

**Cause.** A working directory was used again if its times were unchanged, and `cp -a` set the very time that the worker looked for.

**Mend.** No working directory serves two processes.

**Test.** `TestViewKeepsNoWriteForTheNextTask`.

**Cost.** See [the program's view](../the-programs-view.md).
