# Bug 3327: Go's `Send` waited for ever if its buffer died while its memory was full

**Who found it.** An independent test of the senders, before any release had it.

**How it showed.** After 75 s, `Send` had neither returned nor failed.

**Cause.** It waited for room, which stranded frames held. Only a flush gives those up.

**Mend.** It fails with `ErrUnreachable` once its own frame has been stranded for the client's patience. The earlier frames stay with the sender.

**Test.** `TestASendThatWaitsForMemoryGivesUpOnASilentBuffer`.

**Cost.** None.
