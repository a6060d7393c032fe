# Bug 881: a restored run's prompt pass differed from the old run's

**How it showed.** An independent tester found it, in two ways. A run that nobody had opened, and whose prompt pass was begun by `reprocess`, came back without that pass's parameters.
And a run came back with the groups that the cluster file had gained since. Both times every command exited 0.

**The causes.** Bundles described the prompt pass from the run's record, which has only what an opening asked for. And a restore was an ordinary opening, which takes what it leaves out from the cluster file.

**The mend.** Unless the run was opened once, and the ledger confirmed it, its bundles describe the pass that the ledger has, or else the one that is about to begin. That also covers a pass that differs from its opening and was accepted.
A restore opens its run with `exact`, which takes nothing from the cluster file. With `--program` it takes the defaults, as before.

**What it costs.** For those runs alone, a keeper that has not read the pass from the ledger serves no bundles while the ledger is out of reach. The bundles of a run that nobody opened have new names, so one that is not yet deleted must be archived again.
Its earlier bundles can still be restored, alone or beside the new ones. Alone they get the cluster file's defaults, since they say nothing of the pass. `run restore` needs keepers of this build.

**The test.** `TestARestoredPromptPassIsAsTheOldOneWas` has both cases.
