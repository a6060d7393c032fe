# Saying when the disks will be full

**The problem.** The only notice was a ticket at 10% free, with no time and no cause. Runs that were taken back to back lost frames before anybody had been told.

**The rate** is what the stores have gained, with a memory of about an hour.

| Option, by reasoning | Why not |
|---|---|
| The slope of the used bytes, as `predict_linear` would give | Eviction holds that at zero until nothing is left to evict, so a stuck archive would show only then |
| The intake of the last ten seconds | It is zero between runs, and leaves out outputs and extra copies |

**The room** is what is free below 95%, and what may be evicted. So one figure serves an archive that is sound, slow, stuck or missing: it says how long the site lasts if nothing more is archived.
In the unit test, a pause of five minutes after an hour of data lengthens it by under 15%.

The warning also needs half of the stores to be beyond eviction. Otherwise every rehearsal would warn, and so would a small site whose archive keeps up.
A keeper that restarts has a figure again after ten seconds of data.
