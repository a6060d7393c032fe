# Bug 2332: commits paused when a replaced ledger member's old machine woke

An independent test of field conditions found it.

**Cause.** Two processes were one member. We infer that they took each other's connections at their peers.

**Mend.** A member's report says which process it is from. A member that finds another at its own address stops etcd, and waits until that one is gone. It rests on [bug 2223](bug-2223-a-replaced-machine-still-answered.md)'s mend, which ends its connection to itself.

**Test.** `TestAMemberWaitsWhileAnotherHasItsName`.

**Cost.** One call to itself as a member starts.
