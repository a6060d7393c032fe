# Bug 3141: restarts kept the scrubber in one place

**Found by** reading the scrubber for bug 2021.

**How it showed.** In a test, ten lives of a store never reached its tenth copy. With twenty copies on a disk and the default period, a daily restart is enough.

**Cause.** The scrubber noted its place after the pause that follows a copy, and noted the copy that it had just read. A new life read that one again, and paused again.

**Mend.** It notes the next copy, before the pause. A new life begins with that one at once.

**Test.** `TestAStoreThatRestartsOftenScrubsEveryCopy` failed before.

**Cost.** None.
