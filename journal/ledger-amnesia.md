# A ledger member that has forgotten

## The problem
etcd trusts its disk. If Corbel misses some commits, the readout's members come back with empty or old disks, and Ridgeway
is away, the first two form a majority and carry on. `TestPlainEtcdLosesAcknowledgedWrites` plays that on three processes of
etcd 3.7.4: exactly the 100 acknowledged writes are gone, with an empty disk and with an old one, and nothing reports an error.
For us a lost commit is a frame with two results. Nobody may be needed to put it right, and an old disk looks like any restart.

## Options
Only the last was built. The others were turned down on paper, not by measurement.

| | Why not, or why |
|---|---|
| Rejoin under a new member ID: remove, add a learner, promote | Each restart must be treated so. It needs a running majority, so a cold start needs a second mechanism; it copies the whole database each time; and etcd refuses changes for 5 s after a member reconnects (an earlier trial took 7.7 s for one member). |
| Copy a current directory from a peer before starting | Simple to argue, but under load a restarted member is always behind, so each restart copies the database over the WAN, or we write etcd's log files ourselves. |
| **Filter raft's messages, by bounds learned from the others** | One mechanism for first boot, restart, wipe, rollback and cold start. Membership never changes, so no disk can predate a change. Raft does the catching up, and sends only what is missing. |

The cost is that etcd has no hook there. `graft` replaces its raft node through unexported fields, which ties us to this version of etcd.
[docs/ledger.md](../docs/ledger.md) has the rules and the argument.

## What the first idea got wrong
The first idea was: ask a majority, and do not vote until you have the best log among them. It has two holes, both promises that were
made before the crash and *counted* after the survey.
- A leader that X cannot reach has X's acknowledgement and three others. None of X's five witnesses has the entry. One of them then gets it,
  and it is committed, on four disks. Hence the floor comes from the leader, or after a fence.
- The same with a candidate and X's vote. Version vectors on every message would close it. We bound an election to 1.5 s and make X wait 2 s
  instead: three lines, at the price of 2 s on every start and an assumption about the rate of monotonic clocks.

A leader's memory of X is a third problem. Heartbeats make an emptied member panic, and make one with an old disk *commit a stale entry* if its log happens to be long enough.
An election would clear that memory, and stop commits. Removing and adding X in the leader's own raft, unlogged, clears it for nothing.

## Evidence
The model (real raft, real guards, simulated time) found no violation and always recovered in 3,000 seeds with three members (755,000 commits,
32,700 leaders) and 2,000 with nine (506,000 and 21,700). Then each rule was taken out in turn:

| Rule removed | Random model, 3 members, 3,000 seeds | Scripted story | Unit test |
|---|---|---|---|
| distrust one location's restarted disks | lost commit, seed 6 | | fails |
| vote only for the floor | lost commit, seed 2 | | fails |
| ignore a heartbeat's commit on another leader's log | wrong entry, seed 555 | | |
| the fence | not caught | lost commit | fails |
| the window for votes | not caught | lost commit | fails |
| the quiet 2 s | not caught | not caught | fails |
| no vote, and no leader, below the horizon (two rules) | not caught | not tried | fails |
| the leader's reset | the run never ended | | |

So random faults alone would have blessed the first idea. The last three safety rules rest on the argument, not on a failure that was seen.

On loopback, a restarted location is current again after 2.3 to 2.5 s, or 5.3 s for one member while a site is dark, since each survey then waits out its
timeout. First boot takes about 4 s. On the emulated WAN, in the schedule of `amnesia.yaml`, commits resumed 3.8 to 5.1 s after Ridgeway's return (three runs, busy machine).

## What it does not do
With one location dark, a restart of another whole location, or of everything, waits for the dark one. That looks exactly like `amnesia.yaml` with old
disks, so going on would be a guess. One member missing from a cold start of nine is fine.

## The guard's rules, and their proof

This is the detail behind [docs/ledger.md](../docs/ledger.md).

Raft's safety rests on each member keeping three promises: one vote a term; no help for a leader older than a term it has seen; no vote
for a log that lacks what it has acknowledged. It trusts the disk to remember them. Ours may come back empty or old, and a member cannot tell
an old disk from its latest. So **every start is taken for amnesia**, and [the guard](../internal/ledger/guard) filters what raft hears.

A **survey** asks every member for its term, its last entry, and whether it is current. A member passes through three states:

1. **Deaf.** It hears nothing from raft's peers. After a quiet 2 s it surveys until *enough* answer. The highest term among them
   is its **horizon**. Its **floor** is the last entry of a leader whose term is at least the horizon. If there is no such leader, it asks
   everybody to move past the horizon (the **fence**), and when *enough* have, the floor is the best log that it is shown.
2. **Vouched for.** It ignores terms below the horizon, and takes entries from the leader. It votes only in terms above the horizon, and
   only for a log that reaches the floor, its own included.
3. **Current**, when its disk has reached both. Only now do clients use it, and only now is its word as good as that of a member that never stopped.

*Enough* means this. Suppose that one location, any one, has lost its memory. Strike out its members that are not current, and strike
out blank disks everywhere. A majority of all members must be left, as witnesses. If every member has answered, that is enough too,
unless most of them are blank and another has committed something.

### Why it is safe

Assume that, at any moment, the members that have lost something and are not yet current again are all in one location. Assume also that
monotonic clocks run at rates within a quarter of each other. No wall clock is involved. Call the restarted member X.

1. *Enough answers include an honest member of every past majority.* The witnesses are a majority, and so was it. Each witness is either
   current, and by induction has forgotten nothing that counts, or outside the forgetful location. If everybody answered, the same holds
   because no location is a majority by itself.
2. *No old vote of X counts above the horizon.* A candidate counts votes for 1.5 s, and X waits 2 s. So an election that used X's old vote
   was won before X's survey began, and by (1) some witness is in that term or a later one. The same goes for any leader that X acknowledged.
   X never again votes in those terms, nor helps a leader below the last of them. That keeps the first two promises.
3. *The floor holds every entry that an old acknowledgement of X commits, even one that is counted later.* A leader at the horizon or beyond has
   all that earlier terms ever commit, and all that it sent X itself. Without a leader, a majority has moved past the horizon, so no leader
   that X acknowledged can commit anything more; and by (1), what was committed is in some log that X is shown.
4. *A log that reaches the floor holds those entries too,* by raft's own argument for comparing last entries. So X votes as it would
   have with its memory intact, or more strictly. That keeps the third promise.
5. *What X acknowledges from now on is true,* since raft accepts an entry only after all those before it. It may count at once.

A survey that took 2 s or more is thrown away, so that nobody can answer it, forget, and be back within it. A member answers only with what is on its disk.

A leader that stays in office still believes X's old acknowledgements, and two more rules deal with that. X heeds a heartbeat's commit
index only if its last entry is from that leader and goes that far; otherwise raft would panic, or apply a stale entry. And when X refuses
an entry that it once acknowledged, the leader resets its own record of X's progress. Neither needs an election or a change of membership.

### Foundings

Raft tells entries apart by term and index alone, and a restored ledger counts both from the start again. So each start with every disk blank is a **founding**, with a random
identity that is drawn by the first member in the cluster file that answers. The identity is the upper 32 bits of every term, so each message and each entry has it ([founding.go](../internal/ledger/guard/founding.go)).

A member is of one founding for as long as it has its data. It ignores the messages of any other, and in a survey it counts a member of another as blank. The ledger's founding is that of a member which is
current and knows of a commit, and otherwise that of most members. A member of another stays deaf. Once most members are current, it moves its data to `etcd-v2.replaced`, and starts blank.

If most members come back with disks from before a restore, and no other has kept running, the old ledger starts. Keepers [refuse it](../docs/ledger.md#a-ledger-that-has-gone-backwards).
Ledgers that were founded by builds without this rule all have the same identity, so never put such a disk into another of them.

### The first start

To the members, a new ledger with one of them silent looks like an old one of which only the silent member is left. To a keeper, an empty ledger with one store silent may be one whose last backup is on that store.
So both wait for everybody, unless the cluster is new: no disk has an [incarnation](../docs/operations.md#a-disk-from-before-a-wipe), and all stores but one answer.

The ledger then draws the incarnation, and may begin with one store silent. After 10 s without a ledger, a keeper tells the members that the cluster is new. One silent member is then *enough* to do without, if all the others are blank.
If the first two members cannot hear each other, both may found. Each member joins only one founding, so only one can have a majority, and the members of the other start blank.
