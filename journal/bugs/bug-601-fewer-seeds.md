# Bug 601: CI played fewer seeds than it once did

An independent review found it.

**Cause.** When the simulation began to run the real roles, a schedule cost several times as much. CI went from 2,000 random and 300 restart seeds to 400 and 60.
Seeds 1615 and 1679 later failed unseen, with [bug 304](bug-304-a-full-buffer-drains-late.md).

**Fix.** `TestRandomFaults` and `TestRestarts` play 2,000 and 300 again. `drainSlowly` in lab/sim/random_test.go marks those two seeds as expected to fail, by a refusal within twenty seconds and in no other way.

**Cost.** About 155 more minutes of one core, which is five minutes of 32.
