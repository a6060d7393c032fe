# Bug 3404: the output had no position through another descriptor

**Who found it.** The mend of [bug 3506](bug-3506-the-output-had-no-position.md) admitted it.

**How it showed.** A program asked a copy of descriptor 1 for its position, and got an error.

**Cause.** The filter let that question pass on all other descriptors.

**Mend.** It no longer makes that exception. After 20,000 such questions by one process, its build's output is a file, which needs no stop.

**Test.** `TestEveryPositionInTheOutputIsTold`, which failed first.

**Cost.** A one-frame program stops at each question for a position. Python asks two for each module.
