# Bug 206: `last:PASS` took the wrong run's output

**How it showed.** `run start --file gains=last:calibration` exited 0 with an older run's calibration: at a cut-off site, with one keeper's clock ten minutes fast, and after a restore from the archive.

**Cause.** The client sorted one keeper's list of runs by the wall-clock times of their openings.

**Fix.** The keeper answers `GET /v1/runs/R/before` (`keeper/order.go`), and confirms that answer like any other (bug 207). The order is that of the revisions at which the prompt passes began in the ledger.
A run with the parameter `restored_from` is passed over. The keeper refuses with 409 where the ledger's order may not be that of the openings: a run that matters was opened without the ledger,
its Sequence contradicts the ledger, or it has frames but no opening while the other site is silent. It also refuses for a run that was itself restored.

**Tests.** `TestTheRunBeforeIsTheLedgersOrNone` in internal/keeper, and `TestTheLastRunIsTheLedgersAndNeverARestoredOne` in lab/e2e.

**Cost.** `last:` needs the ledger's majority, and the run after one that was opened without the ledger must name it by number. A run's record has a new field, `Unconfirmed`.

**What was not enough.** The Sequence alone: two sites that are apart give out the same ones, and the site that opened more runs would win, though the other may have opened the last.

**An independent review** asked for the run before while a store, a buffer, Corbel or the readout was away, and was answered each time. It read that a restore of the ledger keeps the order of the passes.
