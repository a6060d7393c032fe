# Verdicts and their premises

**The problem.** Each calibration rests on the one before, so whether it is whole depends on all of history. Keepers remembered verdicts only until any run beneath them changed, and only in memory. A live run changes all the time (bug 2308), and a restart lost everything (bug 2307).

**The options.** Only the last was built.

| Option | Why not |
|---|---|
| Judge oldest first, in the background | It ends, but a restart would still read a year of packs before a run could begin |
| Store "whole" in the ledger | A late frame is in no ledger, so nothing would take the word back |
| Outdate verdicts on a list of events | A calibration that lacks one lost frame is common, and every new frame would look like the event that matters to it |
| Keep each verdict with what it read | Chosen |

**The design.** Results and passes never change. While it judges a file, a keeper notes the rest: the run's streams and conflicts, each family's redos, distrusts and accepted doubts, and which frames or results it found missing.
A full span relies only on being inside the run, so ending a run outdates nothing. When a run changes, only its own premises are checked. If one has failed, its verdicts go, with those of the runs that rest on it.

The premises of a whole file go into the ledger as a proof, with the verdicts on other runs' files that it relied on. Any keeper can check those from memory. A proof that no longer holds is ignored, and that run alone is judged again.

**What it costs.** In the tests a new calibration takes at most ten look-ups, for a span of four: after 600 spans, after 730 runs, after a restart and after the run's end.
A restarted keeper checks one proof for each run, once and without I/O, and choosing a calibration sorts the list of runs in memory. A redo, a late frame or a distrust has the runs that it touches judged again, once.
