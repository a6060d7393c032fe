# What the dashboard says, and who decides it

**Problem.** A shift crew must see at a glance whether data is safe and processing on time. The page, `butterfly status`, the log and the alerts all
answer that, and must not disagree. A false alarm is as costly as a missed one: it teaches people to look away.

**One judgement, in Go.** [internal/keeper/health](../internal/keeper/health) takes a sample a second and returns verdicts, rates and forecasts. The page only draws.
So a two-hour outage is a unit test of a third of a second. A sample of 240 streams costs it 1 ms (`BenchmarkObserve`, on a busy machine);
what the keeper spends gathering the sample was not measured. The history is in memory and goes with a restart. Prometheus has the lasting one.

**Ages without times.** Inventories are ranges of frame numbers, so no keeper knows when its oldest waiting frame closed. The ways to find out:
- *Ask a store.* Exact, but it fails just when stores are away, and compares two machines' clocks.
- *The run's opening plus n periods.* Wrong for any sender that is not on the beat, and for a run that nobody opened.
- *Remember when each stream grew,* on the keeper's monotonic clock. Chosen, and the only one built. 128 marks a stream, thinned in proportion to age,
  are out by at most 10% over 36,000 frames even when the period is absent or wrong. Frames heard of together are spaced by the period, so a keeper that
  has just started knows at once that results are late.

**A filling buffer is not always trouble.** Whenever one site is away a buffer fills in a straight line, and then stops at a quarter, when its pins run out.
Extending that line would announce throttling in every such outage. So it is a forecast only if frames have nowhere to go, or the buffer is past half.

**The map sends ranges, not pixels.** Ranges of one state less than a column apart are joined, and the worst is drawn last and at least 3 pixels wide.
240 streams of 36,000 frames are 21 kB and 1.3 ms; with every tenth frame owed, 25 kB and 44 ms (`BenchmarkMap`). A range still ends in true frames, so a click
lands on the one lost frame in 8.6 million, which a browser test checks by its pixels. The price: scattered trouble looks solid until one zooms in.

**Wrong guesses.** The first two were found in the log of a real outage of 240 streams, with every unit test passing.
- *That an old frame which is neither saved nor held is always bad news.* During a healthy backfill the data verdict changed ten times in 15 s, three times to alarm.
  A held frame shows as `unknown` for a moment between its extra copy's going and its being recorded as saved, and it is already old. Now a frame on two stores does not count,
  and any other must look exposed in every sample for 10 s. In a like outage since, the verdict changed once, to safe.
- *That a slope would do for throttling.* Two seconds after both sites died it said 4 minutes, and the first refusal came in 38 s: most of its window was calm.
  With no site up, the forecast now uses the intake itself.
- *That alerts should take the least worried keeper's word,* since a cut-off one worries needlessly. It also knows of no held frame, so it would have silenced
  `FramesAtOneSite` in the very outage that the alert is for. Found by rereading the rules. They now leave out keepers that hear no buffer, and that story is a test.

**Not tried.** Any browser but Chromium; Grafana itself; a colour-blind reader. The states stayed distinct in a greyscale screenshot.

## What the page's figures mean

This is the detail behind [docs/dashboard.md](../docs/dashboard.md).

It shows what **one keeper** knows. The other site's pane is as last heard; in its own, frames on a silent store count as owed, as in its catalog.

The data and sites verdicts cover every run, however old, and deleted runs in their grace. A site is *behind* if it lacks any frame, output, file or pack of results.
What is on its way for the first time has 10 s to arrive, unless a machine has come, gone or restarted since it was made. In a site's debt, *other items* are outputs, files, packs, frames of deleted runs, and second contents of a name.
The sites are called up to date only once the keeper has compared their checksums too. After a store or a keeper has restarted, the verdict says for a few seconds that they `are comparing checksums`.

**The map** has a row for each stream. Where a pixel covers many frames, the worst state is drawn, and a click goes to the nearest bad frame.
Drag to zoom in. The times under it are the run's opening plus so many periods. Every state has its own lightness or texture as well as its colour.

**Forecasts** extend a straight line: the last 10 s for a buffer, and 30 s for a debt. **Ages** are measured from when the keeper heard of a frame, and are
estimated from the run's period for frames that it heard of late. A frame that lacked its result when the keeper started is dated by its buffer's clock, and an earlier loss by its record. **Waits** span a buffer's clock and a keeper's. The charts' history, and each
verdict's "for how long", begin again when the keeper restarts; Prometheus is the lasting record.
