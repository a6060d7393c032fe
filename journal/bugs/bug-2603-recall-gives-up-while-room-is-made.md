# Bug 2603: `run recall` gave up while its room was being made

**Found by** an independent test of the archive.

**How it showed.** The eviction that made the room took 75 s. The command called both sites stuck, and exited 3 after 61 s.

**The cause.** Waiting and failing were reported alike.

**The mend.** A recall is `waiting` while an eviction that has not failed is due, or the tape is at work. The command says so, and waits. A recall that keeps failing shows in `status`.

**The test.** `TestARecallIsNotStuckWhileAnEvictionMakesItsRoom`.

**The cost.** None.
