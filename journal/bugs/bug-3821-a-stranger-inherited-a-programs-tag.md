# Bug 3821: another child of the worker was killed with a program

**Who found it.** A run of the worker's own tests.

**How it showed.** A trial by hand in `TestViewKeepsNoWriteForTheNextTask` ended with `signal: killed`, once.

**Cause.** An unconfined and unwatched program started without the launcher, so the worker wore its family's tag for a moment. A process that a test started then inherited the tag. A real worker starts only programs, under one lock, and so was safe.

**Mend.** Every program starts through the launcher, which sets the tag. The other way is deleted.

**Test.** `TestTheWorkerNeverHasAProgramsTag`, which failed first.

**Cost.** The launcher's start, for such a program's processes.
