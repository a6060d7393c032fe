# Bug 3748: `cluster show` exited 0 with an old map

**Who found it.** An independent test of the operator's tools.

**How it showed.** A file was applied while Corbel was cut off. `cluster show` printed Corbel's older one, with no warning.

**The cause.** A keeper answered from its own copy, as it did for `revoke --list`.

**The mend.** It first asks the nodes that a starting node asks, and takes in their news. Unless another location has nothing more, the answer has `Butterfly-Behind`. That needs no ledger, and costs up to two seconds while a machine is silent.

**The tests.** `TestOnlyAnotherLocationConfirmsAKeepersList` in internal/gossip and `TestAMapThatMayBeOldIsPrintedInDoubt` in cmd/butterfly. The finder's script, with a real cut, failed before the mend and held after it.
