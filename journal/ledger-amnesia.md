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
