# The job and the target

**The job**: see a run through. At the end the two sites have the same bytes for each frame and agree on its one result,
and there is a record of whatever could not be saved.

**The size**: 240 streams of 50 MB frames, one a second each, from 80 buffers that hold 90 seconds. A run is 10 hours, 8.64 M
frames and 432 TB, and there are 200 a year. The design should reach ten times the streams and the workers by adding machines.

What follows from the arithmetic, before any code:

| Fact | So |
|---|---|
| A 20-minute sag to 40% of a 1.5× link keeps 5.8 TB from a site. The buffers hold 1.1 TB | The buffer must let go of frames that only one site has: [custody](custody.md) |
| Two hours dark owes 85 TB, repaid at half the data rate: four hours of backfill beside live frames | The order of traffic on a link is a main feature: [backfill](backfill.md) |
| 1.7 billion frames a year | Nothing may be kept for each frame in a keeper or the ledger: [catalog](catalog.md) |
| One site alone is 80% busy | Work must follow capacity, and a backlog drains at a quarter of the rate that it grew |
| Calibration needs every frame | The worst wait counts, not the median |

**What we measure**, in order, and only in runs that break no promise: the worst added wait; catch-up over the least that
the link allows; CPU seconds for each GB and WAN bytes for each byte.

**The baseline** is commit `9644c20`, the first that did the whole job. Later versions are measured against it with
`butterfly bench`.
