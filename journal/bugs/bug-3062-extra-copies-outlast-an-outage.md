# Bug 3062: on thin disks, extra copies can outlast an outage

**Who found it.** `TestThinDisksOutlastAnOutage`, in the full simulation.

**How it showed.** On disks of 1.5 times the data rate, a frame that closed 58 s after the other site had returned still got an extra copy. The test allows 30 s. No frame was refused.

**Cause.** In the timing that was traced, a site wrote a frame at two stores, and one copy was then marked extra. A store finished any copy that it had begun, even if the buffer had moved the order to another.
A keeper's fetch also stayed queued after the buffer had brought the frame to another store.

**Mend.** A buffer now says when a copy that it calls off is needless, and the store stops it. One that was finished all the same is counted. A keeper calls off a fetch once the site has the frame.
A store no longer rereads a copy that it wrote while the buffer's order waited. A frame can still be written twice if its last piece has arrived, or if a keeper's fetch has begun.

**Trials.** One timing of twelve failed before, and none of twelve after, with the change to splits of bug 3063 as well. That is too few to show a rate.

**Cost.** An order has one more field. The bytes of a stopped copy have crossed the link in vain.

**Test.** `TestAnOrderThatMovesIsNotToBeFinished`, `TestACopyThatHasBegunStopsOnlyIfItIsNeedless` and `TestAFetchIsCalledOffOnceAnotherStoreHasItsFrame` fail without their mends. `TestThinDisksOutlastAnOutage` has no excuse.
