# Bug 3004: a slow store gets sound frames committed as failed (open)

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** One store's network carried 250 kB/s, and the other site had no workers. 5 of 18 frames were committed as failed, though no program had seen them.

**Cause.** By reading: an attempt's time limit counts from its grant, and a report does not say that it is still fetching.

**What to try.** Count only the program's time against a frame, and hand back a fetch that is given up.

**Test.** `scripts/known-bugs 3004` is expected to fail.
