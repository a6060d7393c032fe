# Bug 2227: a replaced build won once the keepers had lost their disks

**Who found it.** An independent review of what the journal had admitted.

**How it showed.** Both keepers lost their disks while the upgraded workers were down. The old build made 10 of 10 outputs, and `wait` exited 0.

**Cause.** The history of builds was only on keepers' disks.

**Fix.** Keepers also leave it in the ledger, as a memo, and count no vote before they have read the ledger. Memos are in no backup, so the copy on disk stays, and fills a restored ledger again. Rebuilding the history from earlier passes was rejected: it would miss an upgrade between two runs, and could not tell a deliberate step back from a stale worker.

**Test.** `TestKeepersWithoutDisksLearnReplacedBuildsFromTheLedger`, and the finder's case.

**Cost.** One write to the ledger when a build wins, or gains a worker.
