# Bug 3983: under a new authority, a restore did not ask the stores that a map had added

**Who found it.** An independent test of the operator's tools.

**How it showed.** New stores were added with `cluster apply`, and the first ones drained. The ledger was lost, and the cluster was started with new secrets. `ledger recover` said that no store had the last backup. With `--accept-loss` it restored 4 of 16 results.

**The cause.** Nodes pass over a map that they saved under another authority. So the keeper went by its first file, and asked only the stores in that.

**The mend.** A restore first takes the newest map in the backups that it can find. It waits up to five seconds for that map's stores, and looks again, until it finds no newer map. The keeper would have taken the same map from the restored ledger.

**What we weighed.** A refusal that names the missing stores is simpler. But it would have to outrank `--accept-loss`, and so would stop a restore whose file rightly leaves destroyed stores out.

**The cost.** A restore reads the backups twice.

**The test.** `TestARestoreAsksTheStoresOfTheMapInItsBackups` in lab/e2e. The finder's script failed before the mend, and held after it.
