# Bug 3003: while the sites are apart, sound frames are committed as failed

**Who found it.** An independent check of a recorded history on bad links.

**How it showed.** A program failed on some frames at Corbel only. In a cut of 18 s between the sites, 2 of 4 were committed as failed, and not as suspect, with no attempt at Ridgeway.

**Cause.** A keeper keeps only the answers to its latest census, so a silent site counts as one with no workers.

**Fix.** A silent keeper that has a session in the ledger counts as having workers for every pass. The frame is left to its site, and a failure that is committed without that site's word is suspect.
Keeping each keeper's last report was rejected, since a keeper that restarts during the cut has none.

**Test.** `TestAFailureIsSuspectIfTheOtherSiteCouldNotBeAsked` and `TestOnlyASilentKeeperWithASessionMayHaveWorkers`.

**Cost.** While the sites are apart, a bad frame's failure comes a quarter of `deadline` later, and is tried again afterwards.
