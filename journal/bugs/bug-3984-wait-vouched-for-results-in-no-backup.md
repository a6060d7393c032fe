# Bug 3984: `wait` called a pass complete whose results no backup had

**Who found it.** An independent test of the operator's tools.

**How it showed.** The stores had room for outputs, and none for the ledger's backups. `wait` exited 0. The ledger was then lost, and `ledger recover` brought back 10 of 54 results, with no doubt.

**The cause.** A pass's counts do not wait for a backup, and the verdict followed from the counts.

**The mend.** Before a keeper answers a GET of a pass with `complete`, it waits for a backup of that pass's newest result, as a listing does. If backups fail, the pass is still running, and the answer has `Butterfly-Behind`. So clients ask the other keepers, and `wait` goes on waiting.

**What we weighed.** The rule could be in the count itself. But `run delete` goes by that, and a deletion is what makes room when the stores are too full for a backup. A run's summary, as in `run list`, therefore still counts what is committed.

**The cost.** `wait` can end one backup later. The request hurries that backup.

**The tests.** `TestARunIsDeletedWhileEveryStoreIsFull` in lab/e2e, and `TestResultsThatTheStoresHaveBackedUpNeedNoNewBackup` in internal/keeper/resultdb. The finder's script failed before the mend, and held after it.
