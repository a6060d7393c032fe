# A review of the live feed, transport alone, and maintenance

All of this was tried on real processes, with three streams, and two stores at each site.

## What broke, and is mended

| Fault | Cause | Mend |
|---|---|---|
| With runs 1 to 3 opened ahead, a reader got no slice 0 of runs 1 and 2, and `skipped` was 0. Runs that were opened in turn were whole | The reader waited in run 3, and took the earlier ones for runs that it had seen | It enters no run that has not begun. Its cursor has its place in the run that it last left. In any other earlier run that is open, what it skips is counted |
| `slices 6` gave 2 of 5 slices, and `slices 7` none, with no word and status 0. The rest were lost | Only a later slice told of a skip | The last slice of a named run comes even with no frame |
| A `begin` that waited at a paused keeper took effect after `maintenance end` | It named no version | It does, like other commands that can undo one. The version is the map's serial, which is also a time, and that dates a request without the header |
| Each `begin` and `end` during a run gave a warning for a second, that a site was behind. Polling without the commands gave none | Any new map made all that was on its way a debt | Only a new file does |
| With no workers, the status never said "Its workers have drained", for which the manual has the operator wait | "The other site has no workers" came first | A cluster with no slots has nothing to drain |

## What held

- **The feed.** Tickets were refused for another run, slice or reader. Cursors of the wrong length got 400, and forged ones did no harm. Slow readers' counts of skips were exact, also while their site's stores were paused. Frames with attributes came whole. Restored runs stayed out of the live feed.
- **`every`.** A stream that begins at 500,000, a lost frame and its late arrival, redos, a corrected end, passes that read a sample, and a sample as a rolling calibration.
- **`processing: false`.** Switching it during a run, opened or not. `wait` with a site dark. Restores in both directions, and their repeats.
- **Maintenance.** Of two sites that began at once, one was refused, in each of six tries. The drain ended when the other site's stores were paused.

## Left as it is

- A maintenance may begin while the readout's ledger members are all down, although stopping the site then costs the majority. The status has a warning, and the manual now says to wait for one without.
- Of two runs that are taken at once, a reader that names none follows only the newer. The manual now says so.
- `cluster apply` still makes what is on its way a debt for a moment.

Two more were mended later. The dashboard drew the results of a run with no prompt pass as "cancelled", and now says "unprocessed". `run start --program '(none)'` opened such a run in any cluster, which now only a restore may do.

Eviction was tried only after the mends. A sampled run was evicted at both sites, its pass stayed complete, and `slices` said `archived`.
