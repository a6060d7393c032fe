# Words that a stranger would guess

**The problem.** The first version named its parts by metaphor: a desk, a clerk, a book, a shelf. They helped whoever had coined them and nobody else,
and some had several meanings. *Seal* was a lease's MAC, a checksum of etcd's database, and the closing of a data file. We found this by reading our code beside
etcd's raft, Pebble, restic and flesnet, which use their fields' words. Nothing was measured: no outside reader has been timed on either version.

**The choice.** Each thing gets the word that a storage or DAQ engineer would try first. Where a word had several meanings, it kept the one that the field gives it.
[The glossary](../docs/glossary.md) has the result. Earlier entries of this journal keep the old words, so here is the key to them.

| Old | New | What it is |
|---|---|---|
| Desk | Dispatcher | The I/O around package dispatch |
| Seat | KeeperState | What dispatch must know of its own keeper |
| Book | results database, `DB` | A keeper's mirror of the ledger, and its way to write there |
| Clerk | Core | The same without I/O |
| sheet | passState | The mirror of one pass |
| Shelf, Library | PackSet, PackLoader | Where a pass's packs are, and what reads them |
| chores | compaction | Packing and trimming the ledger |
| volume (of packs), to bind, loose | index, to index, unindexed | A volume is now always a disk |
| tally | rollup; holdingBuilder; siteCopies | In results; in disk; in repair |
| founding | origin; to bootstrap | The start of a ledger or of an incarnation |
| incarnation (of a keeper) | boot ID | An incarnation is now always the cluster's |
| bulletin | mailbox | News between the parts of a keeper |
| edition | snapshot; record version | Of a catalog; of a run's record |
| checkup | healthState | A keeper's latest judgement |
| package holder, Holder | package storage, Host | The disks and inventory of a buffer or a store |
| testimony | copiesAt; observations | In a store; in the drill's judge |
| graft | patch | Our changes to etcd |
| heir | successor | The member that a leader hands over to |
| seal | MAC; checksum | Of a lease or a ticket; of etcd's database. A segment is still sealed |
| doubt | probation; tentative | Of a worker; of a catalog's conclusion. A failed write is still in doubt |
| probe (of a worker) | canary | A probe now always tests a disk or a node |
| benched | quarantined | A worker that has failed a canary |
| hasty | too soon | An attempt that finished in less than `min_work` |
| mourn, acquit, fuse, rest | recordDeaths, clearSuspicion, timeToDeath, cooldown | In the search for frames that kill workers |
| host (of a program), surroundings | shared process, environment | In a worker |
| term (of a disk) | service period | A term is now always raft's |

Three metrics changed with them: `butterfly_dispatch_benched_workers`, `_probes_total` and `_hasty_total` are now `_quarantined_workers`, `_canaries_total` and `_too_soon_total`.
So did `benched` in the status, two fields of a lease, and two stored keys, `tally` and `butterfly-seal`. Both formats were still unreleased.

**Words that we weighed and did not take.** These were only argued.

| | Why not |
|---|---|
| *scheduler* for Desk | A store has a scheduler of reads, and the metrics already said `dispatch` |
| *log* for Book | A pass's log is one part of it, and disks, raft and operators each have a log too |
| *manifest* for Shelf | `butterfly export` writes a manifest |
| *checkpoint* for tally | A disk's checkpoint is a different thing |

*Holder* stays for a machine that has a copy, which is plain English once no package has the name. Two words still have two meanings, because the public interface fixes one of them:
a frame is *held* and a failure is *held back*; and a *ticket* lets a client read from a store, but inside package results it is a commit that waits.

**How it was done.** By a script of rules, each limited to some paths, because other branches had to follow while they did not compile. A type-aware tool cannot do that.
The risk of renaming by text is that a new name captures another. So we also compared, for every file, which declaration in that file each identifier refers to, before and after. None differed.
The compiler found two clashes between files. Reading the changed strings found two more mistakes that nothing else would have: a benchmark's unit had gained a space, and a test's "volumes" had become "indexes".

## Words that only the code and the logs use

This is the detail behind [docs/glossary.md](../docs/glossary.md).

| Word | Means |
|---|---|
| input | A frame, or another pass's output, that a task reads. A pass *gathers* inputs if it sets groups, a span or an input pass |
| scope | Which of its task's inputs one attempt was given |

| Word | Means |
|---|---|
| scratch | A worker's directory for its tasks' inputs and its passes' files |
| boot | One life of a process. After a restart, nothing that it acknowledged is believed until it says it again |

| Word | Means |
|---|---|
| volume | One disk of a machine, in service or not |
| out of service | The disk has failed or hangs. Its copies count as missing, but not as destroyed |
| probe | A small write or request that tests whether an idle disk or a node works |
| segment | A data file while copies are being added to it. Once it is *sealed* it takes no more |
| in doubt | A write to a disk's log has failed, but may have reached the disk all the same |

| Word | Means |
|---|---|
| dispatcher | The part of a keeper that gives frames to workers and commits their results |
| speculative attempt | A second attempt, started beside one that is overdue |
| probation | The state of a worker that has failed in a pass, until it next succeeds there |
| suspect | A frame on which four workers have died. It waits out a *cooldown* before each further attempt, which is a *trial* |
| deferred | A frame that has failed, and is left without a result, for up to half of `deadline`, because the program has not worked on later frames |

| Word | Means |
|---|---|
| session | A keeper's etcd lease. Its claims lapse with it |
| takeover | One site deletes the claims of the other, whose keepers have all fallen silent, and processes those frames itself |
| compaction | Making the ledger smaller: results move from a pass's log into packs, and packs into the stores |
| pack | A few thousand of a pass's results, in commit order. Its *summary* says which frames they are for |
| index | The summaries of 32 packs |
| backup | The ledger's keys, or the latest changes to them, as a keeper puts them in the stores |
| rollup | A list of a pass's indexes, with all the frames that they cover |
| guard | What keeps a member from voting until it is known to have forgotten nothing |
