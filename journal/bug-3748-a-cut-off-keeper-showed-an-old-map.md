# Bug 3748: `cluster show` exited 0 with an old map (open)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A file was applied while Corbel was cut off. `cluster show` printed Corbel's older one, with no warning.

**The cause.** A keeper answered from its own copy, as it did for `revoke --list`.

**A mend was written, too late for the checks, and is not in this build.** It first asks the nodes that a starting node asks, and takes in their news. Unless another location has nothing more, the answer has `Butterfly-Behind`. That needs no ledger, and costs up to two seconds while a machine is silent.

**The test.** `scripts/known-bugs 3748` is expected to fail.
