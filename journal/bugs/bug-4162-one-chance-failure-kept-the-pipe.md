# Bug 4162: after one chance failure a program kept a pipe, which misled it (partly mended)

**Bug 4162 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of the mends of bugs 3961 and 3973, which have the same root in bug 3346's mend.

**How it showed.** One attempt failed by chance before it read its frame. From then on that worker gave the program a pipe. A script that read a header from `/dev/stdin` and then counted standard input got 99,984 bytes of 100,000, and was `ok`. Programs that test for a regular file took their other branch.

**The cause.** A success with a pipe was taken as proof that the file had been at fault.

**The mend.** The output of that trial is thrown away, and the program gets the file once more. It keeps the pipe only if it fails with the file both before and after a success with the pipe. We did not teach the watch one more way in which a pipe differs, since each test had found another.

**The cost.** A program that needs a pipe is started four times for its first frame on each worker, where it was twice. So it is after each frame on which it fails: with 6 corrupt frames of 80, an independent test saw 28 sound runs thrown away.

**What is left.** A program that fails by chance in just that pattern still keeps the pipe. `TestTwoChanceFailuresGiveNoProgramAPipeForGood` is expected to fail.

**The tests.** `TestOneChanceFailureGivesNoProgramAPipeForGood`.
