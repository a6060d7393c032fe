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

## What a keeper's key can still do

Stores and buffers believe a keeper about a run's record.

| It can | Effect |
|---|---|
| Write a purge into a run's record, or tell it to the stores | Every copy of that run goes. This is open bug 3161 |
| Write an eviction, and order it | The stores drop frames that no archive has. This is open bug 3162 |
| Have outputs discarded | They can be made again |
| Order a copy dropped | Nothing, since the store asks a store at each site itself |
| Take machines out of the map, or revoke them | Data taking stops, and their disks keep what they have |

`TestAKeepersWordAloneDestroysNoFrame` shows both open bugs. These mends were weighed, and none is built:

| For | Mend | What stands in its way |
|---|---|---|
| 3161 | The authority signs the run and the named copies, and a store checks that before it purges | `run delete` and HTTP's `DELETE` need only the token today. An undeleted run's signature could be played again. Purges of earlier releases have none |
| 3161 | The keeper shows the admin's token to each store | Any store's machine would then give a thief that token, and a store that was away never sees it |
| 3161 | The keeper signs with a key that it derives from the token, and that `init` certifies | Every machine needs new secrets. The last two faults of the first row stay |
| 3162 | A store reads the manifest from its own map's archive before it evicts | Stores must then judge the safeguards too, and have the archive's authority and credential |

The third keeps today's commands. A store would also have to count the grace itself, and remember an undeletion.
