# Bug 3742: running workers never found a site's only keeper after it had moved

**Who found it.** An independent test of the operator's tools.

**How it showed.** The keeper was given a new `addr`, as the manual says. That site's workers called the old one for ever, and made no more results.

**Cause.** A worker hears of maps only from its site's keepers, and nobody calls a worker. It asked stores and ledger members only at its start.

**Mend.** While a worker reaches no keeper, it asks them again every 30 s.

**Test.** `TestWorkersFindASitesOnlyKeeperAfterItHasMoved`.
