# Bug 871: a follower of a deleted run waited for ever

**How it showed.** An independent tester found it. A run was deleted with `--force` while its pass was unfinished. `results --follow` went on waiting, though a new follower got 410.

**The cause.** A keeper looked for a deletion only when a request began. A followed listing then asked only whether its pass was over, and went on sending signs of life.

**The fix.** The listing's check of each second also looks for a deletion, and breaks the listing off. The client asks again and gets 410, which ends the command, and Python's `follow` and `wait`.

**The test.** `TestAFollowerEndsWhenItsRunIsDeleted`. **The cost.** None.
