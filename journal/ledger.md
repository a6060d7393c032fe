# Running etcd over the WAN

The ledger must commit while any one location is gone, and nobody should have to tend it. etcd is embedded because it is a well-tested
consensus store with transactions, watches and leases, and adds nothing to install. What it lacks is in [ledger-amnesia.md](ledger-amnesia.md).
This is about the rest. Figures are from nine members on the drill's WAN (25 ms each way, 0.1% loss), with six keepers each writing 25 keys a second,
on a machine whose load average was in the hundreds. They are single runs, and upper bounds.

## The lead stays at the readout
The failures that we are built for are a site that sags or goes dark, and a leader behind a sagging link slows everybody. The price is that neither site has a local
leader: a commit takes about 115 ms from both, where the leader's own site saw about 70.

| Fault | Longest time without a commit, at a site that has a majority |
|---|---|
| the other site is cut off | under 0.8 s; no election |
| the readout is cut off, with the leader | 1.5 to 2.8 s |
| the leader is killed, or paused | 1.7 to 2.2 s |
| Corbel alone loses the readout | 1.8 s at Corbel, which moves to Ridgeway's members |
| everything loses power | 8 s and 12 s from the start of the processes |

## The client picks its own member
gRPC will not ping more often than every 10 s, and etcd's client spreads calls over all members, dead or not. A proposal on its way to a deposed leader
hangs for 8 s. So `Dial` gives gRPC one connection, chooses where it leads, and closes it when the member or the term changes. The first version asked
members for a *durable* report. When the machine's one disk stalled, all nine seemed dead and the keepers dropped their connections again and again. Keepers now get an answer at once.

## What the WAN and a starved machine showed
1. **A storm after each cut.** Three members back from 10 s away drew 85 MB in 10 s, where they were owed about 4. Each had a hundred heartbeats queued, and raft answers every reply
   with the same 256 kB probe. Dropping a repeat within 400 ms brought it to 4 MB.
2. **A hand-over to a member that lagged** stopped commits for 1.5 s, over and over. "Within 1,000 entries" was too loose; the heir must have all that the leader has applied.
3. **Members met again 5 s after a 10 s cut had healed.** The first guess was a writer stuck on the old connection; a write deadline changed nothing. etcd 3.7.4 puts its
   streams' read timeout on `http.Transport.Dial`, which is ignored because `DialContext` is set too. So only TCP's backoff ever ended the wait. We now dial the streams ourselves.
4. **Our timeouts then fed a collapse.** With 72 members under the race detector on a starved machine, none of eight clusters became ready in two minutes: handshakes (10 ms of CPU each there)
   were given up after 3 s and begun again. Handshakes now get 20 s, a stream's timeout stretches when the process itself is late, and etcd's probers are off.
   All eight then started, at a load average of 500, and one saw no commit for two minutes under a steady leader. Its members faltered by turns, and we take it that the client
   left each before a call got through. A client that keeps moving now stays twice as long each time. The tests have passed since, but not at such a load again.

## Size
Three members on loopback, 2,500 puts a second of 300 bytes over 50,000 keys, for six to seven minutes, three times: the database levelled off at 125 to 166 MB, the WAL
stayed under 90 MB, and the leader's memory reached 550 to 600 MB (400 MB of it heap), flat for the last minutes in one run and still creeping in two. An idle member has 8 MB on disk.
All three runs stalled for a minute or more while other work pushed the machine's fsync to 1-2 s. We suspected compaction, and ran batches ten times as large beside the
default: they stalled alike, so the default stays. With fsyncs that slow, elections time out, and the ledger waits.

There is no quota, because etcd's ends in an alarm that needs an operator. On a full disk the member executes itself again and waits for room; in the drill rig it was back 3 s after room returned.

Not done: a leader with a slow but working disk keeps the lead. At 200 kB/s, commits paused for up to 2.6 s.

## Elections, clients and tests

This is the detail behind [docs/ledger.md](../docs/ledger.md).

A keeper talks to one member at a time, a local one if it can. It asks that member how it is four times a second, and moves when it is silent, has
been without a leader or stuck on its disk for a second, or is guarded: first to the readout, then to the other site. If it keeps moving, it stays longer each time, up to 16 s. When the leader changes, its requests fail at once and are sent again.
A member stands for election as soon as a majority has missed the leader for 0.4 s, and otherwise after 1.5 to 3 s. History is kept for one to two minutes.

### Tests

| | |
|---|---|
| [amnesia_test.go](../internal/ledger/amnesia_test.go) | one schedule on real processes: plain etcd loses 100 acknowledged writes, and the guarded one waits and loses none |
| [faults_test.go](../internal/ledger/faults_test.go) | kills, wipes, rollbacks, pauses, damage and cold starts under load; every acknowledged write is read from every member |
| [damage_test.go](../internal/ledger/damage_test.go) | random damage to members' files, and kills at random moments that must not look like damage; `-rounds 70` plays more |
| [start_test.go](../internal/ledger/start_test.go) | errors at a start, and other versions' data, set nothing aside |
| [disk_linux_test.go](../internal/ledger/disk_linux_test.go) | real file systems that hang or fail under the leader, and under a keeper's member |
| [checksum_test.go](../internal/ledger/checksum_test.go) | every commit of a long compaction matches its checksum |
| [guard/model_test.go](../internal/ledger/guard/model_test.go) | real raft and real guards under seeded faults, with disks from before a restore too, in simulated time; `-seeds 5000` plays more |
| [guard/story_test.go](../internal/ledger/guard/story_test.go) | the two races that steps 2 and 3 above are for |
