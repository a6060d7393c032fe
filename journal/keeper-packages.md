# Dividing the keeper into packages

**The problem.** `internal/keeper` had 8,234 lines around one struct, with 48 fields and 290 methods. Its lock was taken in 31 files. Nothing said what a change could touch, and two people could not work in it at once.

**How it was done.** A small program, built on go/types, moved each declaration to the package that a table named, exported what another package used, and printed which package used which.
Each circle in that list was a decision to make. The view called into repair, the ready tasks and the summaries, so those became `watch.Listeners`. The tasks and the census of workers each read the other, so the census now hands its votes down.
Summaries needed a deletion's grace, and deleting needed summaries, so the grace got a package of its own.

**The lock.** There were two options.

| Option | For | Against |
|---|---|---|
| Every part has its own lock, and reads snapshots of the view | Readers never wait for the watchers | The planner, the ready tasks and the summaries must change in the same step as the view, or a task could be leased against a loss record that has been withdrawn. That is a redesign, and not a move |
| One lock for the view and what follows it step by step; others for the rest | No behaviour changes | The view's lock is exported, and is still what limits a keeper |

The second was taken, and the first was not built. Graces, verdicts on files, the ledger's members and the catalog's snapshots got their own locks.

**One question for "am I up to date?"** It is `Watcher.UpToDate`, with a `Need`. The test of the view used to drive the detector of pauses as well. Now `Change` drives that, and asking changes nothing.

**One way to ask many nodes.** It is `watch.Ask`, which replaced five loops in the keeper. See [bug 831](bugs/bug-831-keepers-that-are-apart.md). Buffers and revocations still have their own.

**What did not work.** golines breaks a line with two assignments inside its last call, which is harder to read than the long line was. Those were divided by hand.
