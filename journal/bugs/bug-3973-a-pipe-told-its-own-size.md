# Bug 3973: a piped frame told a program that 64 KiB were available

**Who found it.** An independent test of the mend of [bug 3961](bug-3961-a-pipe-cut-a-read-short.md).

**How it showed.** After one chance failure, Java's `new byte[System.in.available()]` took 65,536 of 3,000,000 bytes, and the result was `ok`.

**Cause.** The pipe itself answered `FIONREAD`.

**Mend.** The tracer answers with all that is left of the frame.

**Test.** One more case of `TestAPipeMisleadsNoProgramThatFailedByChance`, which failed first.

**Cost.** A process with a piped frame stops at that call.
