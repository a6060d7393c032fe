# One result: the first entry in a log, not a key for each frame

## The problem
Six keepers must commit exactly one result for each frame, through a ledger 25 ms away, at 240 a second and at up to 10,000 in a sped-up run.
The ledger must stay under 1 GB, also for a day with a site dark (20 M results) and for a year of runs. A trial before any code was the warning: 1.3 M keys took 853 MiB.

## Options
1. **A key for each result**, written if absent. This was the first plan. etcd itself refuses the second commit, until the key is trimmed; from then on
   the refusal rests on what the keeper's mirror knows, and on a fence.
2. **A key for each stream**, compared and swapped. Not built: keepers that share a stream would refuse each other's batches, at 100 ms a try.
3. **A log**: one key for a whole batch, and the lowest revision that names a frame is its result. The commit's place in the ledger still decides alone,
   but it is the keepers that read off the verdict, all by one rule.

Option 1 was built only as far as the ledger sees it (commit 4847b3f, `BenchmarkKeyed`), and that flatters it: 40-byte values, no claims, sessions, packs, mirror or guard
against a rolled-back ledger. Option 3's figures are of the real thing, with claims. Both: three members in one process, 25 ms apart, six keepers at the followers.
Bytes are the TCP payload between members, with no TLS. One run a cell, of 15 s (30 and 60 s for option 1's first two).

| Results a second | Key for each: kB/s | ledger MB | commit p50 | Log: kB/s | ledger MB | commit p50 |
|---|---|---|---|---|---|---|
| none | | | | 4.4 | | |
| 12 | 12 | 0.08 | 129 ms | 31 | 0.14 | 109 ms |
| 240 | 120 | 2.6 (60 s) | 149 ms | 86 | 0.4 | 210 ms |
| 2,400 | 1,196 | 6.1 | 154 ms | 572 | 4.0 | 257 ms |
| 12,000 | 3,938 | 34.5 | 1,634 ms | 2,326 | 15.3 | 506 ms |

**The times mean little.** The machine's 32 cores had a load of 60 to 550 from other work. The least possible is 100 ms, two round trips from a follower.
At 12,000 a second, most other runs of the log gave up, or were stopped at a time limit: nearly all before the fix to the lock below, and two of three after it.
That rate has not been shown to be sustained. Nine members, as in production, were not measured, and will cost more bytes.

The log won on what it does not need. A duplicate, a retry, a write that lands an hour late and a write after trimming are all one case, an entry that is not the first.
No keeper's write can refuse another's. And etcd's keys follow the transactions, not the results. It costs more bytes at a low rate, and it asks that all keepers
apply the same rule: so one that meets a value it cannot read stops, and the simulation compares every listing with every other.

Claims work the same way: the oldest claim that names a frame has it.

## Packs by commit order
Packing by frame number would wait for stragglers and lost frames. Packing by commit order never waits, and makes a cursor a plain count. The price is that a
frame's number does not say which pack has it. Keeping every pack's summary in memory would be 420,000 of them for a year, so 32 are bound into an index in the stores, and an old lookup takes two reads, not one.

Packs go into the ledger first and to the stores from there, also when no site is dark. That sends each result over the links twice. In return there is one path, the bytes under a
name cannot differ between keepers or versions, and a dark site stops only the last step.

`BenchmarkYear` commits a run of 8.64 M results through the real Clerk in memory, and copies what is left to 200 runs in etcd. It has no gaps or failures, which would add to these.

| A year | |
|---|---|
| Keys and values in the ledger | 0.4 MB |
| From opening a Book until it is loaded | 0.3 s |
| The Book's memory | 22 MB, before any recent results or caches |
| Lookup of a random result, archive in memory | 2.04 reads; p50 5.8 ms, p99 37 ms on the loaded machine |

Packs and indexes take 40 bytes a result (`BenchmarkPacks`, a million results in memory), half of it checksums. A dark day is then 0.83 GB by arithmetic, before etcd's own overhead.
`BenchmarkDark`, which would measure that in etcd, has not finished: it gave up at 12,000 a second, and again at 6,000, on the same loaded machine.

## Wrong guesses
- **That compact values would make the ledger cheap on the links.** At 240 a second it cost 160 to 180 kB/s, more than option 1: about 1.5 kB for each transaction, in raft's
  messages, keys and conditions. So a busy keeper now writes every 200 ms, not every 50, unless a claim waits. That gave 86 kB/s, and adds up to 150 ms to a commit.
  The aim was a few kB/s at 12 a second. It is missed: 31, of which 4.4 are there with no results at all.
- **That a short critical section makes a lock cheap.** At 12,000 a second the process used 14% of a core while its sessions timed out. The mutex profile showed
  thousands of callers queued for the Book's lock, with the mirror and the session behind them. Callers now go through a channel, and are admitted in batches.
  The median commit went from 4.5 s to 0.5 s, in single runs under different loads.
- **That the highest revision seen would reveal a rolled-back ledger.** On paper already it does not: a keeper that never saw the lost writes carries the revision past it. Hence a head key for each keeper.

The watch is never resumed: after any break the mirror is loaded again. With a year at 0.4 MB that is cheap, and it leaves no case for compaction, nor for a watch that resumes on a ledger with another history.

## How it was attacked
A seeded simulation (150 seeds) drives three Clerks with transactions that are lost, late, reordered and doubled. It fails within ten seeds if the check against packed results, the
condition on a trim or the fence on a pack is removed. On real members under load, commits went on 0.3 to 2.5 s after a member was paused or killed.

## What the independent check found

These are in [its findings](verification.md#findings), and none lay in the part that the simulation runs.

**F9: six frames were committed twice.** Four keepers refused a ledger that had gone backwards. Two then lost power, came back, and took it. `ledger-seen` was synced before it was renamed,
but its directory never was, so a cut 8 s later brought back older marks. Killing a process cannot show that. The directory is now synced, and `TestMarksSurviveAPowerCut` cuts the power to a real file system.

**F11: two sites both said that they had begun one pass.** A keeper chose between 201 and 200 by its mirror, which a repeat 10 ms later outran. The pass was still single. The status now follows the ledger's transaction.
If that answer is lost, a keeper cannot tell, and says 201.

**F14: a pass was refused for a run that had a frame.** The frame's 201 was 12 ms old, and the keeper had not heard of it. The checker took that for a race of its own, but any script would meet it. The request now waits up to 3 s for news.

## Packs of a history that was lost

`TestRolledBackLedgerIsRefused` once ran slowly enough for a pack to reach the archive before the ledger was rolled back. A keeper that knew no better then wrote another pack 0, and the test's archive panicked, since "a key always
has the same bytes". That looked like the test's mistake, but the real stores would have kept both and served the earlier. So after an operator accepted a loss, the keepers would list the lost history's results as the ledger's own.
The manual warned of it. `TestPacksOfALostHistoryAreNotRead` showed it: thirty results listed, none of them in the ledger.

Asking the stores before each shipment would miss one that is away, and a ledger's identity in the name would not change in a rollback. So a span now has its object's checksum, 16 bytes for 4,096 results, and objects are read by it.

## Keys, formats and exact rules

This is the detail behind [docs/ledger.md](../docs/ledger.md).

Each pass has a **log** in the ledger. To commit, a keeper makes a transaction that adds one key to it, an **entry**, with
all the results that it has waiting. The ledger gives each transaction a revision.

> **A frame's result is the first that the log names for it**: lowest revision, then position in the entry.

Any later one is void from the moment it lands, and is never shown. The rule is `passState.enter`. Every keeper follows the ledger
into a **mirror** and applies it to the same entries in the same order. A commit is answered from the mirror, not from the
transaction's reply: it returns when the frame has a result, and has won if that result has its attempt, site, worker and checksum.

| What happens | Why there is still one result |
|---|---|
| Two keepers commit one frame | One entry has the lower revision. Neither transaction is refused, so neither is retried |
| The reply is lost, and the commit is sent again | The second entry is void; the caller is told that the first is its own |
| A transaction lands after the winner was packed and archived | Summaries and rollups, which replace the entries, say that the frame is done |
| A commit lands after the run was purged | It is conditional on the absence of the run's `gone` key |
| A transaction lands after its pass was paused, cancelled or switched to another build | It is conditional on the revision of the pass's `control` key, which has changed |
| A keeper meets a value that it cannot read | It stops following and committing, and says so. It never skips one |

A pass's results have one order at every keeper, and a listing's cursor is a count of them, with the least and the greatest end of the run that would list the same ones. It begins with a hash of the cluster's name, the run and the pass, so that no other listing takes it.
A mirror may be behind another. So before a keeper answers 404 for a result or a pass, it asks a majority for the ledger's revision, and waits for its mirror to reach it. If that takes over 2 s, it answers 503. It does the same before it lists passes or results, and marks the answer [if it cannot](../docs/promises.md#the-fine-print).

### Claims
A **claim** is one key with a batch of frames, attached to its keeper's **session** (an etcd lease of 5 s). It wins the frames that are not done
and that no other keeper's claim names at its revision. The keeper rewrites it without what it lost or gave back, and deletes it once
the rest is done. Claims only save effort: a commit needs none. A keeper that is cut off keeps believing in its claims, and reports a problem after 5 s;
when it is back it drops those that lapsed, and may claim them again.

A keeper sends its commits, its claim and its upkeep in one transaction, and has at most two on their way. What comes meanwhile goes together in the next.

A live frame is claimed while it is in transit, by the site that is to get its first copy. The claim is given back if the frame has not come after 3 s, or after 1 s if the other site has it.

**Takeover.** While anything is claimed, each keeper writes at least every 400 ms. If one is silent for 2 s, its workers have moved, and a keeper of its site deletes its claims.
If all of a site's keepers are silent for 1.5 s, the other site does so. Only time in which the deleter's own writes get through is counted, and those who have lately been slow are given longer.

### Compaction
```
log entries ──4,096 results──▶ pack + summary ──32 packs──▶ index + rollup
                               └───────── packs and indexes: ledger ──both sites have them──▶ stores
```
1. **Pack.** The oldest entries' winners become a pack. Its **summary** says which frames they are. Packs go by commit order, so a lost or late frame holds nothing up.
2. **Trim.** Entries that are packed or void are deleted.
3. **Index.** The summaries of 32 packs move into one **index**, and their frames are added to the pass's **rollup**.
4. **Ship.** Packs and indexes are put in the stores as the frames of stream `_results`, and are deleted from the ledger once both sites have them. Each site keeps them on two stores.
   Only this step waits for a dark site.

A pass that has had no result for 5 minutes is packed and indexed to its end. The keeper with the oldest session takes these steps; the others
join in the first three if it falls four packs behind. Each is one conditional transaction, safe for any keeper to make at any time.

A keeper holds in memory each pass's done and failed sets, the unpacked results, and the newest 131,072 packed ones. An older result costs the read of
one pack, and before it one index (two, where their frame numbers overlap) unless that is cached.

### Keys
All are below `CLUSTER/`. Keepers mirror those below `m/`.

| Key | Value |
|---|---|
| `m/head/KEEPER` | none; written by each of that keeper's transactions |
| `m/head/_IDENTITY` | written once, to tell this ledger from any other. A map: 1, the identities of the ledgers that it was restored from |
| `m/closed` | why no keeper may use this ledger: a restore is under way, or it has gone backwards |
| `m/live/KEEPER` | none; on its session. The keeper with the oldest makes the packs |
| `m/claim/KEEPER/NONCE` | deflated `[[series, frames], ...]`; on its session |
| `m/record/RUN` | the run's streams, opening, end, settling and deletion. It replaces the `m/deletion/RUN` of earlier releases |
| `m/map/current` | as JSON, the cluster's [map](../internal/config/clustermap/map.go) |
| `m/guardian/KEEPER` | as text, the digest of the cluster file that this keeper started with. If it proposes that file, also the map's epoch, and the file's archive and `delete_grace` |
| `m/gone/RUN` | none; the run was purged. Its passes, results and packs stay, since other runs' results may rest on them |
| `m/distrust/RUN/WORKER` | a map: 1 the worker, 2 the run, unless RUN is `all`, 3 the serials that were revoked, by name, 4 its place, after a restore |
| `m/run/RUN/PASS/begun` | the pass, deflated: a map of `Run`, `Name`, `Program`, `Parameters`, `Streams`, `Frames` and its other keys, `Owner`, and `Members`, which is the streams that its groups matched |
| `m/run/RUN/PASS/control` | a map: 1 paused, 2 cancelled, 3 the build that the pass keeps to, 4 failures accepted, 5 conflict accepted, 6 outputs discarded, 15 the doubts accepted. Unless the build was named, the first commit sets it, to the one that most workers offered. A prompt pass can have this key before it has begun |
| `m/run/RUN/PASS/log/REVISION-NONCE` | a table. REVISION is the writer's mirror's, and serves only trimming |
| `m/run/RUN/PASS/summary/N` | pack N's section |
| `m/run/RUN/PASS/rollup/N` | `[[section, ...], done set]`, for the indexes from N on. A new one is begun at 256 kB |
| `m/run/RUN/PASS/fence` | none; each new pack or index rewrites it, and is conditional on its revision |
| `m/run/RUN/PASS/archived` | how many packs and indexes the stores have |
| `founding` | the incarnation, in a cluster's first ledger |
| `packs/RUN/PASS/N` | a pack (a table) or an index (`[section, ...]`); they are numbered together from 0 |

### Formats
A value is its version, the byte 2, and then CBOR. A keeper that meets another version in the ledger commits nothing, and one that meets it in `ledger-seen` does not start.
*Deflated* is such a value in a zstd frame. A set of frames is a byte string of varint pairs: the gap before a range, and its length.

- **table**: a map of 1, checksums; 2, deflated columns; and 3, only if its tasks gather inputs, each result's scope, deflated: `[inputs of each stream, the places of the missing ones as text]`. Keys 4 and 5, also deflated, have the serial of each worker's certificate, and each result's place less the one before. A place is the commit's revision, plus 2^48 for each ledger that this one replaces. A result's frame is its task's number. Checksums are 20 bytes a result: the first half of the SHA-256, then Adler-32, big-endian. The columns are arrays of one length:
  stream, frame (less the previous result's), failed, error, attempt, site, worker, program ID, size, committed (Unix ms, less the previous result's), work (ms),
  and wait (committed less closed less work).
- **section**: `[object number, its XXH3-128, results up to its end, revision of its last entry, frames in any stream, done set]`. An index's section has no done set.
- **backup**: `Backup` in [backup.go](../internal/keeper/results/backup.go). A store keeps it as the note `ledger/KEEPER/NUMBER`, or in parts of 16 MiB below that name.
- **done set**: deflated `{stream: [done, failed], ...}`.
