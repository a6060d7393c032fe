# Bug 3244: a program's own time limit failed its task

**How it showed.** An independent test of the mends found it, before any release had it. A wrapper bounded a fit by an alarm or by `ulimit -t`, and fell back on an estimate. None of 6 frames got a result.

**Cause.** The mends of bugs 2104 and 2105 took only a signal that the program had sent for its own doing.

**Mend.** A death by an alarm is no loss, and an alarm from outside counts as a stop. SIGXCPU and SIGKILL are the program's own if the process has used up a limit of processor time that is below the worker's.

**Test.** A row of `TestAProgramMayEndItsOwnHelpers`, which failed first.

**Cost.** None.
