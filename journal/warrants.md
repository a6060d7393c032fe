# No frame is removed on a keeper's word

## The problem

A keeper's key can write any record of a run, and stores acted on it: [3161](bugs/bug-3161-forged-purge.md) and [3162](bugs/bug-3162-forged-eviction.md).
`run delete` and HTTP's `DELETE` had to go on needing only the token, and eviction must run with no admin at all.

## A purge rests on an admin's signature

The admin's token ends in an Ed25519 key, with the authority's signature of its public half. While a keeper serves `DELETE`, it signs a *warrant* with that key: the cluster's name, the run, the step, the time, the grace and the frames' names.
The warrant is part of the run's record, so a store that was away gets it too, and needs only `ca.pem` to check it. All of the cryptography is the standard library's.

A machine takes any record, as before, and hides what it calls purged. It removes bytes only under a warrant:

- The grace must be over by its own clock, or by its own count since it heard of the deletion. `--now` signs a warrant with no grace.
- An undeletion lists the warrant as withdrawn. Each machine keeps that list beside the record, where no later record shortens it.
- A record that an earlier release wrote to the machine's own disk counts as a warrant. So earlier deletions stand, in their grace or purged.

| Rejected | Why |
|---|---|
| The authority signs each deletion | `DELETE` would need more than the token |
| Keepers show the token to stores | A store's machine would give a thief the token, and one that was away never sees it |
| A key derived from the token, and certified in each node's secrets | Every renewal of the token would have to reach every machine |
| Two keepers countersign | A dark site would stop deletions, and a forged map could have the token sent to the thief |
| A store refuses a record with no warrant | Keepers would send it for ever, and a store that was away during an earlier release's purge would bring that run back |

Revoking a token does not void its warrants, or a routine renewal would leave deleted runs on the disks.

## An eviction rests on the archive's word

A bundle's name ends in a digest of its index, which has every frame's checksum. The keeper sends a store the bundle's contents and a credential. The store works out the name, asks the archive at the address that it trusts itself, and removes only the copies in those contents.
Reading the manifest was rejected, since that may need a tape, and says nothing of the bundles.

## Every way in which a keeper has bytes removed

| Order | What the machine checks |
|---|---|
| Purge, at a store or a buffer | The warrant. A buffer also keeps delivering a frame, and has its sender keep it, until then |
| Evict | The archive |
| Drop a copy | A store at each site, or one of its own site if the other is said to have evicted the frame. A draining store drops nothing if the map changed while it asked, since maps could make two stores each other's witnesses |
| Drop a parity | A store at each site, or one to which its archive has confirmed the frame. A draining store leaves any other parity to a neighbour |
| Discard or decide outputs, replace the ledger's backups | Nothing |

The last row is open bugs [3421](bugs/bug-3421-keepers-key-removes-outputs.md) and [6920](bugs/bug-6920-a-keepers-key-erases-results.md).
