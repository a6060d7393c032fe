# A revocation outlasts a wipe, and a repeat

The manual admitted both faults, and a second reader counted them as bugs.

## A wipe revived revoked tokens (bug 6020)

Revocations are on the nodes' disks, and tokens are signed by an authority that outlives them.

| Option | Why not, or why |
|---|---|
| A new name makes a new authority | A mistyped name and `init` would destroy the live cluster's authority |
| Sign the cluster's name into each token | Every token of a cluster that was renamed earlier would stop at the upgrade, the detector's too |
| Put a lowest valid serial into the nodes' certificates | A mistyped name would later shut out the detector, when those certificates are installed |
| `revoke` notes it in the secrets directory | That command need not run beside it |
| `cluster create` revokes every token that `init` has replaced | Chosen. It acts only on a cluster with no data |

`init` cannot know what was revoked. But the `admin` and `detector` tokens are revoked only once they have been replaced, so their present ones are sound. Under a new name it replaces the other two.

**What was left (bug 6023, [since ended](three-refusals-of-a-founding.md)).** A wipe that also left out the new name still revived a `reader` or `physicist` token that was revoked and never renewed, and a node's revoked certificate. Nothing that outlives such a wipe knows of either.

## A repeated `revoke` revoked the replacement (bug 6021)

The client asked which credential was the newest, and then named that one, so the same words meant another credential after `init --renew`.
Once a name has been revoked, the command is now refused, and prints the `--serial` of the replacement. A flag such as `--again` would have had the same fault when it was itself repeated.
A revocation with `--keep` does not count, since it named the replacement as sound, and a plain command after it is no repeat.

**Tests.** `TestAWipeRevivesNoRevokedToken` and `TestARepeatedRevokeSparesTheReplacement`.
