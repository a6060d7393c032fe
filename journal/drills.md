# Drills: what to record, and how to judge it

[docs/drills.md](../docs/drills.md) has the rules. [drill-rig.md](drill-rig.md) has the WAN, the disks and the faults.

## Record first, judge afterwards

A drill takes minutes, and a checker is wrong more often than one hopes. So the clients only record, and the judge is a pure
function of the record, as in etcd's robustness tests. That paid in three ways: a corrected rule is tried on an old record in a
second; the checkers are tested on made-up records, with no cluster; and spreading the clients over many machines needed no new
checker, only files that can be read in any order. The clients do not use package `client`, whose retries, failover and checksum
checks would hide the very answers that must be seen.

## The hard part is what may be lost

"No saved frame is lost" is easy to check until the scenario wipes a site. A rule like "losses are allowed if anything was wiped"
passes a pin that was released early, which is the bug that `lose-a-site` exists to find. The judge therefore works per frame: it
takes the strongest word that any catalog used of it (`saved`, `held`, or only an acknowledgement), lists the faults that could have
destroyed a copy of *that* frame, and allows the loss only if they exceed what the word promises. Each word has a pair of stories in
`judge_test.go` that differ by one fault.

Durability itself cannot be seen from outside, but two things about it can, with no destruction. A frame that closes while a site
is cut off is not at that site. So if it is called saved, its buffer must have kept it, and the sum of such frames cannot exceed
the buffer.

Promise 6 has no exact line: how full may a buffer be before a refusal is fair? The judge runs a fluid model of the buffers from
the scenario, and excuses a refusal once an ideal one, sending at 80% of the links, would be half full. That is loose by design
(pins may take a quarter), and `throttled: false` is the exact check where a scenario can afford it.

## Sabotage without a switch

A flag that makes a buffer skip its fsync would ship in production. `go build -overlay` with a regular expression plants each bug
in a binary of its own. The cost is that a refactoring can break a pattern; the test then says so, and does not pass.

| Planted | Drill | Caught as |
|---|---|---|
| no fdatasync | `short/buffer-power-loss` | promise 2, 15 acknowledged frames at neither site |
| a pin is released at the first site's copy | `short/pins` | promise 2, 26 saved frames at neither site |
| no claims, and every commit wins | `short/rivals` | promise 4, 21 frames with two results |
| lost frames are left out of the catalog's lists | `short/gaps` | promise 3, a silent gap |
| outputs stay at the site that made them | `short/rivals` | promise 4, once the audit read outputs from each site's own disks |

The real binary passes the same drills.

## 6,000 slots on one machine

The plan was one resident copy of the program in each slot. Measured, a copy is 4.2 MB of private memory and 9 threads; with
`GOMAXPROCS=1`, still 7. Memory would do (25 GB). Threads would not: 42,000, where `pid_max` is 32,768. Starting the binary for each
frame cost 47 ms of CPU on a loaded machine, which is 11 cores at 240 frames a second, and leaves 2,400 copies asleep at once anyway.
So above 200 slots the program is [shared](ten-times.md): one process for each worker. What that gives up: a poison frame
closes its socket without ending the process.

## The size of a history

Every answer of 900 readers is checked, and a catalog of 240 streams is some 30 kB. Answers are stored as the streams that changed
since that keeper's last answer; streams with equal entries share one; and an entry that any keeper of the site gave lately is
referred to by number. With 120 streams, 300 readers and a sag, 5,400 frames made 6.7 MB (1.2 MB compressed), of which catalogs
were 3.0 MB, with one frame in four read back. Judging that took 0.7 s of CPU and 64 MB.

## What the figures mean

`link_allows_s` uses the same finishing line as `took_s`: nothing older than 5 s is missing. An ideal sender that goes oldest first
may thus stop with 4 to 5 s of frames unsent, while one that sends live frames first cannot. At a link of 1.5 that is about 10 s, so
by arithmetic a perfect live-first sender scores about 1.07 on `corbel-sag`, not 1. In a drill of a few seconds the ratio means little.

## Wrong guesses

- **The audit began too early.** It started once the catalogs had settled, which says nothing of outputs. `short/pins` failed 8 s
  into a `settle` of 60 s, because a site had not yet concluded that four outputs had died with the other site. The fault was the
  drill's: it now asks again after a 503 for an output, but only until `settle` is over.
- **The excuse for an unreachable copy was too wide.** It first let any frame that was unsaved when a cut began wait for the whole
  cut, even if the healthy site had it. Found by reading, not by a failure.
- **A cut with two targets.** The judge took `cut [ridgeway, corbel]` to isolate each; the rig, rightly, puts both on one side. In
  random scenario 20 a frame crossed from one to the other and was called impossible. The judge now reads a list as the rig does,
  and checks "cut from the readout" and "cut from each other" apart.
- **Random scenario 10 could not be played**: it sagged an uncapped link. The generator no longer does.

## What random scenarios found

| Seeds | Bug | Kept as |
|---|---|---|
| 1, 14, 15 | After the whole cluster lost power, a keeper answered before it had heard its site's stores, and called frames `unknown` that it had called `saved` | `short/cold-start` |
| 582 | A site's stores died as they published a record, and one keeper called a saved frame `unknown` until they returned | `TestAKeeperThatMissedTheStoresLastWordLearnsItElsewhere` |
| 745 | A buffer was paused across the end of a run, and three frames that waited for it read `lost` just after their 201 | `TestABufferThatWakesGetsTimeToReadItsFrames` |

Of seeds 1 to 52, on one shared machine with a load average of 200 to 500, 40 passed at their first play (10 once it could be
played). Three found the bug above, and 20 was the judge's mistake. **Seeds 45 to 52 failed and are not explained away.** They ran in
two spells, of 50 s and 40 s, in which the buffers of all but one of the drills then running took seconds to answer, so the host's
disk is the likely cause of their late results and refusals (45 also met the bug above, in a binary from before its fix). But in 49 and 52 a
keeper also lagged another of its site by up to 5.5 s in saying `saved`, and a stalled disk is a fault that Butterfly should ride out.
A whole site's stores slowed to 20 kB/s, or full, did not reproduce it. The records later gave [the cause](review.md): it also takes a restart at the other site.

Seeds 200 to 213 were played at `d8e1d91`, and 214 to 225 at `3fd5878` with the rig's disks [set apart](#eight-drills-on-one-disk), two at a time at a load of about 100. All 26 passed at their first play, with outputs audited on each site's own disks.

## Eight drills on one disk

one-machine.yaml once **failed** beside seven other drills and the simulation, at a load of 300: 39 frames read `saved` up to 13 s late "with nothing wrong". Nothing was lost. Its logs show stores of *both* sites
reporting slow disks, and the ledger stalling, in the minute in which four other drills were reading everything back. With scrub periods of seconds, drills read far more than they write: the disk gave 1.8 GB/s.
The likely cause is that the machine added a fault that the scenario does not have. No scenario or checker was changed; `scripts/drills` now plays four of the shipped scenarios at a time, not eight, and they passed.

That does not clear Butterfly, as a second reader pointed out. The slow-disk lines come 30 to 50 s before the first late frame, which closed during the scenario's rollback of the ledger's leader, just as two buffers ran out of
pins. Saving should not notice the ledger at all. So that was scripted, on a quiet machine, with one-machine.yaml's cluster and load for 70 s: every store of both sites held to 3 MB/s from 10 s to 18 s, and then

| The leader is rolled back | Verdict | Live transit p99 | Worst added wait |
|---|---|---|---|
| not at all | passed | 5.3 s | 7.8 s |
| at 18 s, as the disks recover | passed | 5.2 s | 17 s |
| at 45 s | passed | 6.1 s | 16 s |

One run each. Losing the leader delayed results and made no frame late to read `saved`. Reading the path from a store's sync to the catalog agreed: it makes no call to the ledger, and the
one lock that it shares with the ledger's mirror is never held across I/O.

**The link was in the rig.** Every disk that a scenario may roll back was an image on one XFS, on one loop device. In one-machine.yaml those are all nine ledger members *and Corbel's three stores*. Rolling the
leader back frees nine snapshots and an image there, and Corbel's syncs wait for that. To see it, a 4 kB append was synced over and over on that file system, in one-machine.yaml's cluster
with two rollbacks for its only faults. Other programs read the host's disk from 45 s to 75 s, and the leader was due at 60 s. One run each, the two rigs side by side, at a load of 70 to 270:

| Others read | The rig | A sync beneath Corbel's stores, before the rollback | The longest from then on | Saved late "with nothing wrong" |
|---|---|---|---|---|
| nothing | one XFS | under 0.15 s | 0.27 s, in the rollback | none |
| 0.8 GB/s | one XFS | up to 1.3 s | **7.5 s**, as the rollback ended | 308 cases |
| | one for each role and location | up to 0.8 s | 0.8 s | 113 |
| 1.1 GB/s | one XFS | up to 2.7 s | 3.2 s; the rollback itself waited until the readers had stopped | 478 |
| | one for each role and location | up to 2.6 s | 2.9 s | 473 |

The four crowded runs **failed** as the original had: promise 1's "within seconds" and nothing else, with pins running out and nothing lost or refused. So there are two causes, both outside Butterfly.
The rig multiplies a busy host's delays: at 0.8 GB/s the host's own syncs stayed under 0.25 s, while Corbel's stores, two loop devices up, took 4 to 8 s to have a frame. That is enough by itself. And the leader's
rollback then stalled those stores for seconds more. The original's record is gone, so that it went the same way is an inference, from its symptoms and from the moment at which it began.

Butterfly's part is that slow syncs count about three times: the copy, the record that is already being written, and the record that says *saved*. It does not linger: in the run that failed least, frames that closed a second after the readers
stopped read `saved` within 2 s. Nor did starving one drill of processors (one core, for 20 and 25 s) leave anything stuck. Those two runs failed, of course, and refused frames; afterwards the links were full within three seconds,
and frames that closed 15 s after the spell were saved within 4 s.

The rig now has one XFS for each role and location, and a report notes stalls of the machine's processors and disks. They excuse nothing. A crowded disk still fails a drill, so `scripts/drills` keeps to four at a time.

At `5ee88da`, random scenarios 300 to 411 all passed at their first play, two at a time on machines of eight cores.
At `1ac9700`, 113 of 500 to 613 passed, three at a time. Seed 582 found [a keeper that missed its stores' last word](catalog.md). With that mended, all 114 passed at `a399154`, and again at `80a7d0a`.
At `2e1fa40`, 119 of 700 to 819 passed. Seed 745 found [a buffer that woke](catalog.md). With that mended, all 240 from 700 to 939 passed at `5c1a92c`, and 700 to 819 again at `80d3658` and `18001d2`.

**One answer from two looks.** `short/pins.yaml` failed once, at `5c1a92c`: a destroyed output got 404, where its neighbours got 410 in the same few milliseconds. The keeper asked whether it was lost, searched the stores, and then
explained their silence from a second look, by which time the loss was on record, and which had only a lost frame's 404 to give. There is now one look, after the search. The cause is from reading and the record's times; the race was not forced.

## The judge's rules

This is the detail behind [docs/drills.md](../docs/drills.md).

### What is recorded

The clients use plain HTTPS, with no retries of their own. Sizes, contents and work times all follow from the seed.

- The **detector**, at the readout, offers each frame once.
- The **program** counts its own attempts. Its output holds the checksum of the bytes that it was given, the attempt's name
  and a nonce, and the rest follows from those, so any output can be traced to one attempt on one frame.
- An **observer** at each site asks every keeper for its catalog, in turn, about 14 times a second in all; plays the scenario's
  query clients; follows the results at every keeper; and each second reads back a frame and an output that were just listed
  (ten times as often while a disk is failed or hung).
- When the site says that it has settled, or `settle` is over, the observer **audits** it: every keeper's catalogs and results
  once more, then every output and every frame from the site's own disks, including frames said to be lost. Only an output may be
  answered with "not yet" (503, or only the other site has it), until `settle` is over. For runs of millions of frames, `--audit-one-in N` reads only a sample of
  what the site lists, and the report says so.

### How it is judged

There is a file for each promise in `lab/drill/judge`. The judge reads nothing but the history. `/v1/status` is drawn in
the charts and never judged.

| Promise | Broken if |
|---|---|
| 1 | any read gives other bytes than were sent; a frame that survives is not at both sites, or does not read `saved` at every keeper, in the end; with nothing wrong, it does not read `saved` at both within 10 s of when the links could have delivered it; a site claims a frame that closed while it was cut off; more is called `saved` during such a cut than the buffer can hold |
| 2 | a frame that was called `saved` or `held`, or was acknowledged, is at neither site in the end, or gets a loss record; a keeper withdraws `saved`, or denies it more than 3 s after another keeper of its site said it |
| 3 | an answer does not add up (prefixes, order, states, reasons); it knows of frames that have not closed; its `as_of` is later than a frame it does not know of; a frame that is not listed as missing cannot be read; a site whose disks have all been failed or hung for 10 s lists any frame as there; the run's tail is left out; a keeper gives no catalog for 15 s, cut off or not |
| 4 | two answers give different results for one frame and pass; a listing repeats a result, or later leaves one out; a frame that survives or was `held` waits beyond the deadline; a sound frame fails or a poison frame succeeds; an output is not the committed attempt's, made from that frame's bytes, at both sites |
| 5 | a frame that was refused, skipped or not yet sent is said to be at a site; a frame that no site has lacks a loss record in the end; a refused one's reason is not `throttled` |
| 6 | a frame is refused, or left unanswered by a live buffer, although that buffer's disk is well and would be under half full if it sent at four fifths of what the sites can take. Slow disks count for what they can write, at two writes a frame. Or an overload outlasts its cause: from 30 s after the last fault, over a quarter of the new frames take 10 s to reach a site, and the debt does not fall |

### Allowances

These are all of them. Each follows from the faults that were played, never from what Butterfly did.

- **Losses.** Only a wipe, a rollback that reaches back to the frame, corruption of that very frame, or a machine or disk that could have it and never
  returns can destroy a copy. A `saved` frame may be lost only to such faults in two locations, a `held` frame or an output only
  on two machines, and a frame that is merely acknowledged also on its own buffer. Two faults count together if they are less
  than `settle` apart. Two disks of one machine are one machine, and a fault cannot excuse the loss of a `held` frame that had already
  vanished from the catalogs. Kills, pauses, cuts, losses of power, and failed or hung disks excuse no loss if they end.
- **A failed or hung disk** may count as in service for 10 s. From then until it is back, a frame that its site lists must be served: an
  error, a broken answer or none within 5 s breaks promise 3. A store that has a good disk left still counts as able to take frames, and
  20 s after the fault, once the copies are repaired, nothing counts as wrong.
- **A process may stop itself**, with exit status 1, only while all its disks are failed or hung, or within 5 s after a hang. The report notes it. Any other end is a crash,
  and fails the drill. Either way, a process that ends during a fault is started again when that fault ends.
- **A starved node** is allowed what one with a slow disk is, and a starved keeper may lag its peers. The deadline still holds.
- **Unknown outcomes.** A frame whose PUT got no answer may be saved or lost, but must be one or the other.
- **The deadline** leaves out the scenario's `excused` spans, and for a frame that was not yet saved, the time for which a fault
  put its only copies out of reach. A later pass's runs from when a site agreed to begin it.
- **A keeper that was struck** may answer 503 until 15 s after the faults end, and may lag its peers for as long as it was stopped.
- **Nothing is wrong** before the first fault of a link, buffer, store or keeper, and again once it is 10 s past and both sites
  have every frame that is over 5 s old. Faults of workers, ledger members and clocks do not count.
- **Faults that stay.** If the sites are not both up and connected in the end, replicas and loss records are not required. While a
  buffer or store that might have a frame stays away, listing the frame is enough.

The checkers are themselves tested: against some ninety made-up histories (`judge_test.go`), and by building Butterfly with an
acknowledgement before fsync, a pin released early, a double commit and a hidden gap (`sabotage_test.go`).

### The figures

All are measured from outside, and count only from drills that pass.

| | |
|---|---|
| `added_wait_s` | from a frame's close until a client at either site saw its prompt result, less its work time. Excused spans are not taken out |
| `own_wait_s` | the same, less the time for which the frame's earlier attempts had run when a fault killed or paused their worker, or cut their site off from both other locations. That time counts once where attempts overlap, and only until the winning attempt began. An attempt whose work ended under 2 s before the fault counts with all its work |
| `live_transit_s` | a frame's age when it was first listed by a site with a healthy link; while a site catches up, by that site. It includes up to 70 ms of polling (80 ms with 240 streams) |
| `catch_up.took_s` | how long both sites took to have every frame over 5 s old, once no link or whole site was at fault any more |
| `catch_up.link_allows_s` | the same for a sender that fills the link with every frame and output once, oldest first. The link's TCP goodput (`link_goodput`) is measured before the drill, with enough connections to fill it twice over, and scaled during a sag |
| `catch_up.link_use` | the bytes of frames and outputs that reached the site that was catching up, each once, over `link_goodput` times the time. It ends when the site has caught up or the detector stops. If both sites owe, their bytes are added and so are their times. With no cap or no debt it is 0. For a deployed cluster, give the goodput with `drill judge --goodput`. Starving live frames would score well, so read it beside `live_transit_s` |
| `catch_up.link_use_by_frames` | the same without outputs. No client sees an output arrive, so `link_use` assumes that one made at the other site has come once this site lists both its frame and its result. This figure needs no such assumption. Both count a frame whole, when it is first listed, so over a short catch-up they can exceed 1 a little. Frames that come a second time count after a wipe or rollback of the whole site, but not after the loss of one store or disk, so then both read low |

The judge takes each declared fault to have begun and ended within `--slack` (3 s) of its times. If things went otherwise, copy
the scenario, correct its `faults` and `expect`, and give it as `--faults FILE`. Where a fault has a `count` or `share`, the judge
does not know which machines were struck, and allows for any. If some workers' logs are gone, attempts are undercounted, and
`attempts_at_most` is that much easier to meet. Link use needs `--goodput`, the rate that plain TCP gets through a site's link. WAN bytes, CPU and memory are not measured,
and `own_wait_s` leaves out lost work only for workers named as the drill names them, such as `corbel-worker-0`.
