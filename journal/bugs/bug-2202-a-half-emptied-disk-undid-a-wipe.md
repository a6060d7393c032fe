# Bug 2202: a half-emptied disk undid a wipe

**Found by** an independent test of disasters.

**How it showed.** A wipe under a new name removed one store's `owner` file, but not its `data/`. Both sites then served four old frames as the new run's, and the real ones got 409.

**Cause.** Only the `owner` file had the cluster's name, and a directory without one was adopted. That was so that a flipped bit in it would cost no frames.

**Mend.** The name is now in each of the three places that have the disk's secret. No record can be read without one of those, so data cannot outlive its name. A node refuses data of another cluster before it writes anything, whatever `owner` says.
A ledger member's data has no such place, so the member keeps the name in a second file, `cluster-name`.

Data of which nothing shows the cluster stays out of service. That can be a member's, or a disk that lost its `owner` before this build first opened it. An operator who knows better writes `cluster-name`.

**Tests.** `TestDataWithoutItsOwnerFileServesOnlyItsOwnCluster` and `TestDataThatNamesNoClusterWaitsForAnOperator` fail without the check.

**Cost.** One more read of the log's snapshot at a start. The format's number stays, since the name is a new key in a map.
