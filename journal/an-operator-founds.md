# An operator founds a cluster

**The problem.** Empty disks look the same after a wipe, after a disaster and at a first start. [The ledger used to found a cluster](founding.md) when enough machines were empty, and each threshold had a history that it got wrong:
bugs [114](bugs/bug-114-acknowledged-frames-set-aside.md), [704](bugs/bug-704-survivors-set-aside.md), [4125](bugs/bug-4125-a-first-start-without-a-sites-only-store.md) and [4126](bugs/bug-4126-a-new-cluster-speaks-of-a-wipe.md).
A new cluster also said for five seconds that its ledger had gone backwards (bug 5016). By reading, a keeper that saw the ledger's identity before it had heard of any stamp took that ledger for one from before a wipe.

**The rule.** `butterfly cluster create` draws the incarnation, once every buffer and store has answered that it has no stamp. A disk with no stamp is then always a new disk of the one cluster. It takes frames, and the first incarnation that it hears of.
A keeper that has heard of no stamp answers only `status`, since the silent machines may have any run.

That removed the third state of a disk (unstamped, with data), the count of locations that had one, the rule for how many stores may be silent, and `ledger recover --join`.
What reads a queued join from a disk stays, since an earlier release may have stored one.

**Options.** Only the last was built, so there are no figures to compare.

| | Why not, or why |
|---|---|
| An empty store takes nothing until it is stamped | A swapped disk would wait for a keeper, and that can cost a frame |
| `create` refuses stores that hold unstamped frames | A detector that starts a minute early would force a wipe. No earlier cluster can own those frames, since it would have stamped their disks |
| `create` needs only the stores | A buffer could miss the wipe, take frames on its old disk, and then be kept out with them. That is half of bug 114 |
| `create` is allowed once for each name | Only the secrets directory outlives a wipe, and the command need not run beside it |
| Every buffer and store answers, and the client draws the number | No machine can miss a wipe. A repeated request is known by its number, and a second command is refused |

**The costs.** A first start waits for every buffer and store, where it went on without one. A machine that is not there can be left out of the file.
The ledger's members are ready before the founding, since a member cannot tell a new cluster from a lost ledger, and the command needs them.

**Shapes.** Two stores a site refuse frames beside a dark site ([2615](bugs/bug-2615-one-store-cannot-hold-a-frame.md)), one member a location stops results at a restart ([513](bugs/bug-513-two-restarts-beside-a-dark-site.md)), and on one computer no site is real ([703](bugs/bug-703-wrong-site-and-unmounted-ledger.md)).
`create` refuses all three unless the file says `rehearsal: true`. We did not infer a rehearsal from loopback addresses, since that would excuse exactly the third shape.
A change of the map is refused only for a shortfall that the cluster does not have yet, so a small cluster of an earlier release can still be changed.

**A wrong guess.** We expected to delete `catalog.Founding`. It stays, smaller, because a disk from before a wipe can still come off a shelf, and a cut-off keeper must judge it with no ledger.

**Tests.** lab/e2e/create_test.go and incarnation_test.go, `TestAKeeperNeverGuessesTheIncarnation`, and internal/cluster/fitness_test.go. The simulation begins with stamped disks, and `TestAFoundingIsInterrupted` begins just after the ledger's write.
