# A member with damaged files

**Problem.** A member with a bit flipped in each file died of a segmentation fault (F8 in [the independent check](verification.md#findings)). Our first guess was a wrong offset. The dump says
otherwise: bbolt's check had found the damage and said so, and its goroutine went on reading while we unmapped the file. A wrong offset would be a fault there too, and a wrong page number an endless loop. Reading etcd showed worse than the crash. Its database has no checksums,
yet it takes from there the list of voters and its place in the log, and the members' comparison covers only the keys, a minute later.

| Option | |
|---|---|
| Leave the file mapped | Mends this crash and no other |
| Check in a child process | Catches every crash, needs a time limit for the loops, and a wrong value passes |
| Start blank after two crashes in a row | One bad entry in the log would empty every member |
| **Read the pages with bounds, and seal each commit** | Finds wrong values too. The risk is a wrong seal, with which a power cut would empty every member at once |

Only the last was built. Against its risk, the seal is written in the commit that it covers, a database with no seal is accepted, and every fault story now demands that nothing was set aside.
In 50 rounds of `TestNoMomentOfDeathLooksLikeDamage`, 1,000 images of a running member and 100 cold starts all passed.

**Cost.** With 100,000 revisions in 207 MB, the size that a run at 50 times the rate reaches: 0.1 ms a commit; 160 ms for each of the few commits of a compaction, which sum everything again; 0.3 s at a start. Measured once, on a busy machine.

**What the tests found** in the first versions:

- The seal left the revisions out while a compaction was under way, to save that time. With compactions several times a second, 4 images in 40 had no whole seal, and one of 180 damaged members came back without an
  acknowledged write. We did not keep its files, so the link is inferred. Since then 210 have come back right.
- Damage to the seal's own name, or to the list of buckets, passed for a database that has no seal (15 in 300,000, and 2 in 200,000).
- By reading: the log's checksums leave out a record's type, and a vote read as an entry has a member's ID for its term. Terms must now rise, and be sane.

## Rot under a running member

The seal left one known way to a wrong answer. A value that rotted after the start was served until the members next compared their keys, up to a minute later, and our own test demanded as much. A minute is enough for a keeper to load
it, or to ship a rotten pack to the stores for good.

| Option | |
|---|---|
| Keepers put a checksum in each value | Works with an external etcd too. But a stored revision also has its key's revision numbers, which order the log and decide a transaction's conditions, and no keeper can know those beforehand |
| Check the seal before each read | 0.3 s a read |
| A table of checksums in the member's memory | No change of format, but it must follow compactions, and cannot vouch for a database that the leader sends |
| **A checksum at the end of each stored revision** | Nine bytes, as a protobuf field that etcd ignores. Every read goes through one interface, which etcd lets us replace |

Only the last was built. Our first plan was to strip the checksum on reading. But etcd may resume a compaction before we have replaced anything, and that member's comparison would then have differed from the others', and emptied it.
So the checksum is verified and left in. The test now demands that the rotten value is never served; the old one lives on with a forged checksum, to keep the comparison tested.

## Damage that was not damage

Every start-up error without an errno counted as damage. etcd cannot parse a `ca.pem` that has a revocation list in it, so such a file and a cold start made every member set its data aside.
The next try failed in the same way, and deleted that data to make room for an empty directory. A new test reproduced it: no member came back.

| Option | |
|---|---|
| List the errors that mean damage | etcd keeps only the text of many, and panics for others |
| Open a blank directory with the same settings, and blame the data if that works | An inference. A bug in a new etcd that trips on sound data would empty every member |
| **Read the files ourselves first, and change nothing** | An error of a function that only reads bytes is about those bytes. It has to catch all that would stop etcd, or a damaged member needs an operator |

Only the last was built, from etcd's own log decoder and our page reader. One error from etcd itself still counts: a record cut short that is not the log's last. An I/O error, which used to count, no longer does.
etcd also no longer reads certificates, since all its connections now use the node's own. The format's version is in the directory's name, because a version file could rot and then pass for another version.

## A disk that hangs

We expected a leader with a hung log to go on sending heartbeats, and planned to stop it. It does not: etcd ticks and writes in one goroutine. On a frozen file system, and with no change, the next commit came after
1.8 s; after a failed one, 2.7 s. What we did find was an *idle* leader that still reported itself serving 12 s after its disk froze. Each member now syncs a small file once a second while its log stands still, and the same leader was out of service in 2.8 s.

One drill with nine members hung and then failed, for 15 s each, the leader's disk and those of all the readout's members. It then hung Corbel's members and keepers, and failed Ridgeway's.
Every frame got its one result, and the worst added wait was 3.9 s. With the new check of the files, 120 randomly damaged members came back right, and 80 cold starts set nothing aside.

## How damage and bad disks are found

This is the detail behind [docs/ledger.md](../docs/ledger.md).

A member reads its files before etcd opens them ([damage.go](../internal/ledger/damage.go)). They count as damaged only on proof: bytes that were read without an error
fail a checksum, or contradict each other. The member then moves them to `etcd-v2.damaged` in its directory (next time `etcd-v2.damaged-2`, and so on), and starts blank,
having neither voted nor served. Butterfly never deletes or overwrites those. Delete them yourself once the member serves again.
Any other error at a start, an I/O error included, stops the member with its data in place. Only a full disk is waited out.
The database is mapped for this check, so it may be larger than the member's memory. If it is sound and mostly free pages, it is then replaced by a smaller copy ([shrink.go](../internal/ledger/shrink.go)).

The log has checksums. etcd's database has none, so each of its commits gets a **checksum** of all that it holds ([checksum.go](../internal/ledger/checksum.go)), and its pages are read with bounds first ([pages.go](../internal/ledger/pages.go)).
The checksum is absent only while etcd opens. A log that has lost its end passes for an old disk, which the guard deals with.

A running member reads its revisions from the disk too, so each has a checksum of its own ([rot.go](../internal/ledger/rot.go)). A member that meets a rotten one answers nothing from it, and starts blank.
Each compaction, once a minute, reads them all. Members then also compare a checksum of their keys, and one that a majority contradicts starts blank too.
A rotten page can crash a member: its next start finds the damage. When etcd meets a failed write, the node logs it and executes itself again under the same process ID.

### A bad disk

A member whose write fails stops voting at once, and ends when it cannot start again. One whose write hangs sends nothing more, heartbeats included, so the
others elect a new leader. After a second it also tells keepers to go elsewhere, and it rejoins when the write returns. While nothing is being committed, each member
syncs a small file once a second, so that a bad disk is found before a commit needs it.
