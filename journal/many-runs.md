# Tags, ranges and samples

**The problem.** In a trial of a physicist's work, we could not find runs by kind or date, needed two shell loops for fifty runs, and wrote every hundredth frame with `seq`.

| Question | Options | Chosen |
|---|---|---|
| Where are tags kept? | Keys of their own; the run's record | The record, which the ledger decides and which is already copied, backed up and restored. A run may have 64 |
| What keeps a late request from undoing a newer one? | One version for all tags; one for each | Each tag has the version at which it was given, and the run that of its last removal. Two people who add tags at once never conflict |
| Who loops over runs? | The keeper; the client | The client. Each pass stays one write that can be repeated, and HTTP needs only the filters of `GET /v1/runs` |
| What of numbers in a range that have no run? | Fail; skip | Skip with a note, since real numbering has holes. But the ends must exist, or `wait 3-7` would succeed before run 7 had begun |
| Is a stride a key of the pass? | Yes; it is spelled out as `frames` | Spelled out. An open run's plan is endless, so a stride of 100 would be 43 million ranges. The ledger's format and the keepers' budget stay as they were |

The price of the last is that an open run's sample needs `--frames`, and that a sample does not grow with a corrected end. With 240 streams the budget allows about 1,090 frames of each.
Only the chosen options were built.

**Times**, one trial each, with 19 processes and the client on three cores. Each of the 200 runs has one frame. Python makes plain HTTP requests, one a run.

| | Command, 1 or 2 runs | Command, 200 | Python, 200 |
|---|---|---|---|
| Tag | 0.03 s | 1.1 s | 2.4 s |
| List by tag | 0.04 s | 0.09 s | 0.02 s |
| Begin passes | 0.07 s | 5.8 s | 5.7 s |
| Wait for them | 0.04 s | 0.7 s | 0.9 s |

The passes were processed on the same cores while later ones were begun. `--every 100` over 36,000 frames, with a pattern, took 0.06 s.

**Repeated flags.** A flag that takes one value is now refused if it is given two different ones. That breaks a script which relies on the last, but `--input a --input b` read only `b` in silence.
