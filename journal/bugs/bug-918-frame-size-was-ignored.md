# Bug 918: `send FILE --frame-size` ignored the flag

An independent tester found it.

**How it showed.** The whole file became one frame, which keeps its number for good.

**Cause.** The flag applies only to standard input, and nothing checked that.

**Fix.** The command refuses before it sends anything, and says to give the file as standard input.

**Test.** `TestAFileIsNotSentWholeDespiteAFrameSize`, which failed first.

**Cost.** A script that gave both has to drop one.
