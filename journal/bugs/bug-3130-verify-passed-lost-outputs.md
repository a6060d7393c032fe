# Bug 3130: `verify` passed outputs that an archive had lost

**Who found it.** A second reader of the mend of [bug 2019](bug-2019-lost-outputs-stay-lost.md).

**How it showed.** An archive had lost both bundles of a run's outputs, and took no new file. `verify` exited 0.

**Cause.** The keeper only logged the failure, since its answer had no place for it.

**Mend.** The answer has `outputs_problem`, and `verify` lists that as a difference. A check that finds nothing new no longer writes to the ledger, whose absence would otherwise count as one.

**Test.** `TestVerifyFailsForOutputsThatAnArchiveWillNotTakeAgain`.

**Cost.** None.
