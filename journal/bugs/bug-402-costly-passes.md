# Bug 402: passes within every limit hung every keeper

**How it showed.** An independent review found it. A physicist began 36 passes with 120,000 ranges of frames each, over 240 streams. No keeper answered any more, also after a restart, so the passes could not be cancelled. One request with a million patterns took a keeper to 3 GB.

**The cause.** A definition was bounded by its bytes, and a keeper's work by the product of its ranges and its groups, under the keeper's lock, at every change of the run. Patterns were matched before the definition's size was looked at, and each match was kept.

**The fix.** internal/task/cost.go weighs a definition, and internal/keeper/afford.go refuses it with 413 if it is too heavy by itself, for its run, or for the cluster. A pass that reads another is charged for that one too.
A pass on record that is twice too heavy is set aside: it gets no tasks, says `stalled`, and can be cancelled.

The search for relatives found five more, which are mended too:
- The patterns were matched again at every change, against each stream that was in no group. A pass now records those streams.
- One group over an input whose streams have different ranges costs the product of the two, and is charged so.
- A chain of inputs, and a chain of redos, took work that grew with the third and the fourth power of their length.
- A run's parameters were sorted whenever two records were compared, and its keys decoded at every frame.
- A hundred ordinary passes over 240 streams make a live run's summary slow, and every reader had it made anew under the lock: with sixteen readers, a catalog took up to 10 s on a busy machine. Readers now share one, and it takes about a quarter of the time. Finding ready tasks lets go of the lock between runs.

**The tests.** `TestASlowSummaryIsPacedAndNeverStale` in internal/keeper, `TestACostlyDefinitionIsRefusedAndNotRecorded` and `TestACostlyDefinitionOnRecordCanBeCancelledAndDeleted` in lab/e2e, and internal/task/cost_test.go.

**The cost.** A pass over 240 streams may name about 1,000 ranges, and a run may have four such passes. One token can use up the room for costly passes, in a run or in all; ordinary passes need none of it.
A pass in the ledger has one more field, which earlier builds ignore. A pass that is set aside shows no counts, even if it was complete.

**An independent tester** reran the three scripts, which pass, and looked for other costly requests. One was [bug 850](bug-850-files-of-files.md). Another is bounded only by the limit on passes:
with 94 redos of one pass that each distrust a worker, each of their results costs a keeper some 65 ms to list, and `export` of 768 results took 48 s on a busy machine.

**Still open.** `scripts/known-bugs 402` is expected to fail: each redo redoes the one before, and a result then takes 25 to 50 ms of a keeper's processor to list. The tester also saw a chain of 93 passes keep a core of a keeper busy. Chains of inputs and of redos did not show that in a short play, and a chain of files took too long to build, so it has no test.

A later try did not show it either, on a machine that was too busy to give a keeper a whole core. A chain of inputs is refused with 413 at its 46th pass. With a chain of 93 passes, each with a file from the one before, a keeper took a tenth of a core while no frames came,
and a quarter while those passes had work. With no chain, and frames coming, it took 7%.

**Chains are now bounded.** Redos of redos may be 8 deep, and a run's passes may form a chain of 32 by inputs and files. `TestChainsOfPassesAreBounded` failed first.
Eight would have been enough for real chains too, but bug 850's test shows that 24 are affordable. Chains across runs stay unbounded, since a calibration rests on the last run's, and a settled run's verdict is kept.
