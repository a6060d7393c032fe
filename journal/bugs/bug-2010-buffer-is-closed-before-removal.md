# Bug 2010: a standby was removed while it took a frame (mended)

**Who found it.** An independent reading of the limits that the journal admits.

**How it showed.** An upload to a drained standby began during a slow `apply` that removed it. `send` exited 0, and the frame became `never_received`.

**The cause.** The keeper went by what the buffer had said before the ledger's write. The buffer looked at its map only before it read the body.

**The mend.** A change that removes a buffer which answers now takes two maps. The first has the same epoch and file, and *closes* the buffer, which then answers 503 with `Retry-After`.
Once the buffer has said, under that map, that it has nothing and that nothing is arriving, the second removes it. Otherwise it is opened again, and the change is refused.
A buffer also looks at its map again before it acknowledges, for the case that it was given up while silent.

| Rejected | Why |
|---|---|
| `draining: true` for buffers | It is one more step for the operator, and the documented procedure would stop working |
| A buffer with no stream is no standby | People add spare buffers just for that |
| Closing it by a call | It would open again at a restart, and nobody could say when to open it after an unconfirmed write |

If the keeper dies between the two maps, another opens the buffer again (bug 3226).

**The tests** are `TestABufferThatIsGivenUpTakesNoStreamAndNoFrameWithIt`, in lab/e2e, and `TestAClosedBufferTakesNothingUntilItIsOpenedAgain`. Both fail without the mend.

**The cost.** A removal takes one more write and one more answer. Each frame looks through its buffer's list of streams three times, and not once.
