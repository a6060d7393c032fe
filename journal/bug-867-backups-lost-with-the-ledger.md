# Bug 867: a restore is refused when a keeper's backups were lost just before the ledger (open)

An independent review found it, as a part of bug 603.

**How it shows.** A site's stores are emptied, and the ledger is lost before that site's keepers have stored new backups there. `butterfly ledger recover` then refuses.
A keeper that goes on running stores a full backup within a minute, which ends that. If it restarts first, the refusal is for good. No frame gets a result until the operator gives `--accept-loss`.

**Cause.** A restore reads only the stores. It cannot tell whether the backups that were destroyed held more than those that are left.

**No mend was tried.** A keeper that has not restarted could store its full backup as soon as a restore asks for its standing, which would only shorten the wait.
For a keeper that has restarted or was destroyed, nothing can say what it showed. The refusal errs on the safe side.

**Test.** In lab/sim, `TestALedgerThatIsLostJustAfterASitesStores` must pass. `TestALedgerThatIsLostBetweenASitesStoresAndItsKeepers` is expected to fail, and so is any random schedule that ends in this refusal after a store was damaged.
Such a schedule is played again with an outage in the place of the loss, and must then keep every promise.
