# Bug 205: a calibration that rested on part of its run was called whole

**How it showed.** An independent review had `wait` and `last:calibration` accept a calibration in five ways: after a longer end, before the prompt pass had caught up; after a failed
input was redone; after `butterfly redo WORKER`; when it had read a replacement that lacked frames; and when the prompt pass was in conflict with its run's opening.

**Cause.** The test of a result looked only at inputs that had been read under their own names, and at outputs that existed already. Nothing recorded which replacement an attempt was given.

**Fix.** `keeper/incomplete.go` has one test. A result is sound if it has all the inputs that its task has now, if each result that it read or did without is sound, and if its worker is not
distrusted. A task is whole if one of its results, in the pass or any redo of it, is sound and can be read. A lease's `Scope` now fixes which replacements are read, and the result keeps that.
`redo WORKER` writes the worker's name into its redo as `distrusts`. A conflict stalls every pass below it.

**Tests.** `TestEveryReaderAsksWhetherAPassIsWhole` in lab/e2e, and `TestAScopeSaysWhichReplacementsWereRead`.

**Cost.** A `Scope` that names a replacement has four fields, which an earlier build cannot read; any other is written as before. A longer end needs a redo even if the added frames are all lost.
A distrust is never taken back, so cancelling that redo does not clear the worker's results. A replacement now counts only while it can be read.

**Left as it was.** Results from before this change do not say which replacement they read.

An independent review read the test against redos of redos, a distrusted worker that is given its own redo, a withdrawn or shortened end, and failed inputs, and found no hole.
It showed the file that turns out incomplete later, which is bug 803.

`TestAnEarlierVersionsResultThatReadAPartialReplacementIsIncomplete` in internal/keeper shows what is left, and is expected to fail. It commits such a result itself, and uses no earlier build.

The review's case of `redo WORKER` once could not be set up, because that worker had made the calibration too. The calibration's redo then begins before its inputs are redone, and rightly counts as incomplete, as at `f8cda1f`.
A copy that forces this, accepts exit 3 from that one `wait`, and keeps the demand, held with both programs.
Its case of a conflict opens a run at a lone site, which now gets 503. A copy that sends `Butterfly-Accept-Doubt` with that request, and keeps the demand, held.
