# Bug 2021: a shorter `scrub_period` was ignored

**Found by** an independent test of the core.

**How it showed.** After `cluster apply` had cut the period from 720 h to 5 s, a store found 0 of 20 rotten frames in eight periods.

**Cause.** The pause after each copy was worked out once. In a round that began on a nearly empty disk, one pause is days long.

**Mend.** The scrubber works out each second when its next copy is due. It woke that often between rounds already, so this is simpler than a signal from the map.
The metric `butterfly_store_scrub_period_seconds` also kept the value that the store had started with, and now follows the map.

**Test.** `TestAShorterScrubPeriodHoldsAtOnce` failed before.

**Cost.** One wake a second for each disk.
