# Bug 3506: standard output had no position

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** A program wrote an index of its records from `ftell(stdout)`, which gave -1.

**Cause.** The tracer passed over a seek by zero, since most runtimes make one as they start.

**Mend.** On descriptor 1, the tracer now answers it with the number of bytes that have been written to the pipe. To take it for a seek was rejected: every Python program would be started twice, and need a file.

**Test.** The row `a position in the output` of `TestAProgramGivesWhatItGivesByHand`, which failed first.

**Cost.** Two stops for each such call.

**Later.** It left [bug 3404](bug-3404-another-descriptor-had-no-position.md).
