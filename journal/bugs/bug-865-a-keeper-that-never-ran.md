# Bug 865: a restore is refused for a keeper that never ran

[The quorum of stores](../backup-quorum.md) has since replaced what this entry describes, and says what is left.

It was found while mending bug 603.

**How it shows.** One site's keepers are down from a cluster's first start, and the ledger is lost. They return, and `butterfly ledger recover` refuses for good, since no store has a backup by them.
They can have shown nothing, so nothing is lost. But no frame gets a result until the operator gives `--accept-loss`, and must take on trust that this is safe.

**Cause.** A keeper makes its first backup once it has read the ledger. One that never has leaves the same traces as one whose site was destroyed with all its backups.

A relative comes from [bug 810](bug-810-recover-misses-lost-backups.md)'s second fix. One of a site's first two stores has never taken a backup by some keeper, and that keeper restarts. Such a store looks like one that was emptied. This was found by reading, and has no test.

**No mend was tried,** and none is known to be impossible. The keeper's own word is not enough, since a keeper with an emptied disk would say the same. The other keepers' backups are not enough either, since it may have begun after their last.
A mend needs a record that outlasts a keeper's site, such as an empty backup that each keeper stores when it starts. That must never take the place of a true one, nor hide that the true ones were destroyed.
The refusal errs on the safe side.

**Test.** `TestALedgerThatIsLostBeforeItsFirstResultIsNotBegunAgain` in lab/sim is expected to fail for this, and so is any other schedule that meets the refusal. All their other demands stand.
