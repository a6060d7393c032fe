# Who may loosen a safeguard

## The problem

The archives, `evict_above`, `keep_recalled` and `delete_grace` decide when data is destroyed. They are in the map, and whoever has one keeper's key can write any map (bug 2501).
Maps of earlier releases may be unsigned, and editing the file and restarting had to go on working.

## What was chosen

Only keepers use these settings. Each keeps, beside its map, the last file whose safeguards it accepted. It accepts a new map's in three cases:

- They are no looser than that file's.
- They are no looser than those of a file that the authority has signed since. A signature now covers a rising number, so a rehearsal's signed file cannot be played again.
- They are no looser than those of the keeper's own file. Once the keeper has seen a numbered signature, only a file that no map has had counts.

Otherwise it takes the rest of the map, keeps its safeguards, leaves the archive alone, and warns. A deletion must meet both files. `cluster show` prints the trusted file, or an admin would edit the forgery and sign it.

A map that an earlier release saved is trusted as it is. A keeper with an empty disk starts from the map's signed file, or else from its own.

| Rejected | Why |
|---|---|
| Only signed files count | No first map is signed, and no restart could change these settings |
| Refusing the whole map | A keeper with a new disk and an old file could then never learn of today's stores |
| Writing the last good map back | Two keepers that disagree would do so in turn for ever |
| etcd's own permissions | Keepers must write the map, and they also hand it out directly |
| The admin token as the authority | Every keeper is shown it |

## What a keeper's key could still do

Stores and buffers believed a keeper about a run's record, so the key could have a run purged or evicted. [Warrants](warrants.md) have ended that, and stores now judge the safeguards too.
