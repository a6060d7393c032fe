# The calibration loop needs nobody (bug 972)

**The problem.** `last:PASS` refused to open a run while the last calibration was unfinished, which it always is between runs that are back to back. One dead buffer kept it unfinished for good.
And a pass's files were fixed, so a calibration of each minute could serve no frame of its own run.

## Between runs

| Option | Verdict |
|---|---|
| `last:` falls back | Scripts rely on its refusal. So there is a new form, `newest:` |
| The opening waits | Run control would hang for minutes, and a cut-off site could open nothing |
| The pass begins at once, and gets its file later | Marks, redos, restores and deletion all rely on a pass's files being fixed |
| The run opens at once, and the pass begins once its file is chosen | Kept. A queued opening already worked so. The run's record has the rule, and the ledger's pass has the choice |

A keeper that cannot ask the ledger chooses nothing. Only the last run is waited for, since waiting for one that is stuck would delay every run after it.
With no calibration at all the program gets no file, and the pass says so: to stall would keep a loop that feeds on prompt outputs from ever starting.

## Within a run

| Option | Verdict |
|---|---|
| Each attempt takes the newest output that it finds | Attempts and sites would differ |
| Span N always reads output N-1 | It needs no record, but a calibration that waits for a dead buffer would stop all prompt results |
| An output is valid from a frame that no keeper has leased yet | No frame waits, but keepers would have to agree on their leases |
| The ledger takes or passes over each output, in order | Kept. It is a count and a set in the calibration's `Control`, changed by compare-and-swap: one write for each span |

The price is that a span's first frames wait for the calibration before them. An output is taken once both sites have it, unless the other is silent or the wait is over.
It is read where it lies. Copied to `files/`, a year's minutes would be half a million files that are never deleted.

We played six runs back to back once, on real processes: four streams of 40 frames, two a second, with a calibration of random bytes for every five frames.
Both keepers of each site were killed in turn, one site was paused for 14 s, and the ledger for 22 s. All 960 results agreed at both sites with the bytes that their programs had read.
In the two runs without faults, a result came 0.1 s after its frame at the median, and 0.85 s at worst. The ledger's pause outlasted the wait of 12 s, so six calibrations were passed over.

**Limits.** After an outage longer than `calibration_wait`, the backlog keeps the last calibration, since results on time come first.
If a calibration is made of prompt outputs, and one that was taken turns out incomplete, so are the rest of that run's. The next run starts from the last whole one.
Judging such a calibration looks up all the earlier ones, and every prompt result if prompt tasks gather inputs. That was not measured on a long run.

**Tests.** lab/e2e/calibration_test.go and internal/task/rolling_test.go. The simulation has no such file yet.

**Found by another tester.** A calibration whose inputs were all lost passed for whole (bug 1583). One that lacks only some still counts, or a single dead stream would freeze the calibration for good.
And outputs were decided one to a write, so frames after a gap of 500 spans had no result after 47 s (bug 1584). One write now decides up to 256.
