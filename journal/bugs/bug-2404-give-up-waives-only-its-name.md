# Bug 2404: giving a buffer up gave its streams up too (mended)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A dead buffer's line was removed with `--give-up`, while its stream went on at the standby. After restarts in turn, 10 of 30 frames were lost.

**The cause.** The check of open runs took the buffer's name for those of its streams.

**The mend.** Each stream must be moved, or given up by its own name. That holds too for a stream of the run that has sent nothing yet, since its buffer may have been dead from the start.

**The test** is `TestABufferThatIsGivenUpTakesNoStreamAndNoFrameWithIt`, in lab/e2e. It failed first.

**The cost.** None.
