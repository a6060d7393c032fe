# Bug 3165: one keeper's key could revoke every node for good

**Who found it.** The developer who built [revocation](../revocation.md), by reading. A test then showed it on a cluster.

**How it showed.** With no token, a keeper's key told each node that all others were revoked up to the highest serial. Data taking stopped, and `init --renew` did not help. Two other machines that agreed could do the same.

**Cause.** A revocation was a bare number, which a node believed for the sake of who had sent it.

**Mend.** While it serves `revoke`, a keeper signs the cluster's name, the revoked name and the serial with the key in the admin's token, as it does [a deletion](../warrants.md). Nodes pass on only such orders, and each checks the signature.
A node still wants an order from a keeper or two other machines, since a revoked admin's token can still sign.

A relative was the question that a keeper asks the others, for the newest serial under a name. A thief could answer with the highest, and the admin would sign that. An answer that is dated in the future is now passed over, and the command says so.

Revocations that earlier releases saved have no signature. Each node heeds those on its own disk. A keeper signs its own ([and those of the others](bug-3982-an-upgrade-left-a-revocation-unsigned.md)) at the next `cluster apply`, which is a step of the upgrade, or `revoke`. Until then they do not reach a worker or an emptied disk.

| Rejected | Why |
|---|---|
| Each entry carries the certificate that it names | A thief could still stop data taking until every node was renewed, and a token cannot be shown |
| Unsigned entries are believed until the first signed one | A cluster that never revokes would stay open, and so would every emptied disk |

**Tests.** `TestNoNodesKeyRevokesAnything`, `TestAKeepersKeyCannotHaveAnAdminRevokeANameForGood` and `TestAnEarlierReleasesRevocationsStandAndSpreadOnceEndorsed` each fail without their part.
`TestAKeepersKeyRevokesNobody` and `TestARevocationFromBeforeTheUpgradeReachesAnEmptyDisk` play it on a cluster. The first replaces the test of the cure. The verification's `false-revocation` required that two machines are believed, and now requires that they are not.

**Cost.** A revocation takes about 170 more bytes, and two signature checks at each node. `revoke` needs an admin's token that has a key.

A forged map can still leave nodes out, which is [bug 3801](bug-3801-a-forged-map-stays.md).
