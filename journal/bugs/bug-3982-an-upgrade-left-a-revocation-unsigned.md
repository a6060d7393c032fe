# Bug 3982: after the upgrade, a revoked token worked again

**Who found it.** An independent test of the operator's tools.

**How it showed.** 0.1.0 revoked a token. One keeper came back from the upgrade with a new disk, and served step 6. It then took the token for good, and so did each keeper whose disk was replaced later.

**The cause.** The mend of [bug 3165](bug-3165-a-keepers-key-revokes.md) had `cluster apply` sign only the earlier revocations on that one keeper's disk.

**The mend.** The keeper also asks every node for its unsigned revocations. It signs those that most nodes of two locations have, since an earlier release saved them everywhere.

**What we weighed.** The earlier rule, one keeper or two machines, would let a thief have the next `cluster apply` revoke every name for good. Counting only the nodes that answer would let two keys do that on a slow network.

**The cost.** `cluster apply` makes one more call to each node, which takes two seconds while one is silent.

**The test.** `TestAKeeperEndorsesWhatMostNodesOfTwoLocationsHaveInherited` in internal/gossip. The finder's script failed before the mend, and held after it.
