# Journal

A file for each decision: the problem, the options, what was measured, and the wrong guesses. Many figures are from short runs on a busy
machine, and each file says how far to trust its own. Where a rival was built, the file names the commit that has it.

| Decision | What won | The number |
|---|---|---|
| **The shape** | | |
| [The job and the target](job-and-target.md) | Count the worst wait first, then catch-up, then cost | The buffers hold 1.1 TB, and one sag leaves a site 5.8 TB short |
| [Why not an existing system](butterfly-model.md) | Both sites at once, repairing each other | 90 s of buffer, where ePIC plans 72 hours |
| [The live feed, and transport alone](live-feed.md) | The reader carries its cursor; one request to each store | 240 streams reach Python in 0.2 s, where a request for each frame took 2.2 |
| [A site's maintenance](maintenance.md) | The map has the site and the end; each keeper works out the rest | `status --check` exits 0 with the site dead |
| **Saving frames** | | |
| [When a frame is saved](custody.md) | Pins, within a quarter of each buffer; other frames are only *held* | Time unsaved falls from 57 to 33 frame-hours; throttling comes after 63 s, not 86 (simulated) |
| [Moving bytes](transport.md) | Every copy is a `Take`, fetched over HTTP/1.1 | 0.76 GB/s a core, where gRPC gave 0.46 |
| [TCP or QUIC](transport-tcp-or-quic.md) | TCP with BBR | 17.3 MB/s of an 18 MB/s link at 1% loss; QUIC 6.3, CUBIC 4.5 |
| [Backfill](backfill.md) | One window for the whole link, backfill in pieces | Catch-up in 112 to 124 s, where three rivals took 156 to 177. corbel-sag still misses: 1.21 for an aim of 1.15 |
| [Scheduling in detail](scheduling-in-detail.md) | The manual gives the rules of the links, and this entry their thresholds | |
| [What the operators' pages leave out](left-out-of-the-manual.md) | The usual case stays in the manual, and rare cases move here | 25,900 words became about 19,000, against an aim of 13,000 |
| [Programs](programs-in-detail.md), [passes](passes-in-detail.md) and [clients](clients-in-detail.md) in detail | The manual gives the usual cases, and these entries the rare ones | |
| [Slow or dead](timeouts.md) | Time out on silence, never on total time | A cut is noticed in 4 s, and a 17 s upload is not mistaken for one |
| [The disk layout](disk-layout.md) | Segments, with direct I/O from 64 KiB | A file for each small copy costs 3 to 14 times the CPU; 10 M copies reopen in 0.8 s |
| [Disks that fail](failing-disks.md) | One store a machine; probe each disk; a buffer without one relays | Out of service in 1 s if dead and 8 s if hung, at no CPU cost that shows |
| [A lost end of the log](lost-log-tail.md) | Recover the intact records that the log does not account for | One zeroed sector had cost 27 frames |
| [Checksums](checksums.md) | XXH3-128; adler32 only for grid tools | 0.24 CPU s/GB, where SHA-256 would cost 2.1 |
| [Keepers that agree](keepers-agree.md) | Each adopts what the others show before it answers | Starved stores had made one withdraw *saved* 43,074 times in a drill |
| [Memory that others can tie up](places.md) | Places for each credential; HTTP/2 for nodes only | One connection with no credential had taken a buffer to 1.5 GB |
| [What is taken from a worker](trusting-workers.md) | SHA-256 for outputs; times from the keeper and the store | One stolen key had planted 84 of 400 outputs under honest names |
| [The catalog](catalog.md) | Nodes publish ranges of frames; keepers listen | 8,600 ranges for a run of 8.64 M frames (arithmetic) |
| [Judging a disk by the real thing](real-disks.md) | One handle for each directory; one failed write fails the disk; room counts when it is promised | A late mount destroyed 36 of 40 frames, and now none |
| [A review of builds, blame, catalogs and disks](review-of-workers-and-disks.md) | A build must lead for the whole wait; a keeper that hears nobody gives no catalog | A stale worker made 20 of 20 results, and now none |
| [The smaller holes](smaller-holes.md) | A simple bound for each attack, or no claim | A job with 4 slots held 96 leases, and now 4. Nothing bounds its share of the results |
| [A review of the link](review-of-the-link.md) | Broken pieces need no credit while memory is full; small ranges share a block | A disk of 1 MB/s gives 40 MB within 50 s, where it gave 6 MB in 90 s |
| [Which run 1](run-identity.md) | A wipe gives the cluster a new name, and every disk has an incarnation | An old disk erased today's run in 6 s; now its contents are set aside |
| [Deleting a run](deletion.md) | The ledger orders deletions, and each names the frames that it saw | 120 of 120 frames under a deleted number were turned away unseen; now they are kept, with an alarm |
| [A run's life](run-life.md) | An end is checked and can be corrected; a deletion waits a day, counted in steps | A typo recorded 1,863 false losses for good; now it is refused, or withdrawn |
| [Losses and memory rest on answers](answers-not-timers.md) | The buffer has the last word on a loss; a restarted site needs another location's word | Both faults became unit tests that failed, and seed 11723 passes |
| [Repair that cannot stall](repair-stalls.md) | A growing backoff, any source, and frames that stay in a buffer | Three stalls, each reproduced |
| [Versions](versions.md) | An unknown file stops the node; an unknown message is refused | Argued, not measured |
| [One order at a store](one-order.md) (bugs 941, 1020 and 1100) | Four classes, each with a share, at the link, the disks and the network | No live frame is refused beside a pass, where 119 of 244 were |
| [The scheduler of copies](scheduler.md) | Both sites take every frame in one order, and only a leader holds | Four stories of overload stuck with the old scheduler, and none does now |
| [Standby buffers](standbys.md) | A hash chooses among the buffers that inherit least | dead-buffer.yaml saves 2,160 of 2,160 frames |
| [Senders fail over](senders-fail-over.md) | A sender keeps frames, and asks about all of them at once | Kept frames hold no connection open |
| [A fence for standbys](a-fence-for-standbys.md) | A standby tells another machine before it stands in, so the others can answer for it | A dead buffer held up the gaps of other buffers' streams |
| [One rule for denials](one-rule-for-denials.md) | Every machine that could have had a frame denies it, or its buffers are witnesses | Four places had each decided in their own way |
| [Runs in the ledger](runs-in-the-ledger.md) | One record, changed by compare-and-swap. It replaces the merging of the entries above | Different histories had left the same merged records |
| [The founding](founding.md) | The ledger draws it, and a disk of another stays out of service. It replaces setting aside | The installation needs no new command |
| [The cluster's map](cluster-map.md) | The ledger orders maps, and they spread with revocations | A store is added and another drained with no restart |
| [Parity in place of the extra copy](parity.md) | Copies by default, and parity while the stores cannot keep up | With disks of 1.5 times the data rate, copies refused 28 to 52 frames, and the default none (simulated) |
| **Processing them** | | |
| [Sharing work](sharing-work.md) | Claims pulled as slots come free, not a fixed split | Worst added wait 1.9 to 2.0 s, against 2.6 to 3.1 |
| [Leases and blame](leases.md) | One heartbeat says everything; a backup starts after twice the longest recent work | 0.14% of attempts wasted, against 6% at three times the mean (simulated) |
| [The waits around the links](waits.md) | Claim in transit; commit once a neighbour has the output; take over from a site after 1.5 s of silence | The median added wait fell from 1.08 s to 0.73; a worst own wait of 4 s is missed |
| [Stopping a pass, and one build](pass-control.md) | Every commit is conditional on the pass's control key | Without it, a commit in transit lands after a cancel |
| [Outputs are made again, and a pass is whole or not](whole-passes.md) | A keeper begins an ordinary pass that redoes the first; `complete` includes that every output can be read | With a site destroyed, `wait` exited 0 and the printed cure used the wrong gain |
| [A task is a group over a span](tasks.md) | Tasks are numbered without gaps; the keeper fixes an attempt's inputs with its lease, and the result keeps them | Slices of 240 streams add 0.2 s at p50 |
| [Broken programs](broken-programs.md) | The live run goes first; a failure is committed only among successes | 11 of 600 failures committed, where all were (simulated) |
| [Blame and builds](blame.md) | A frame fails at its third strike, once the program has got past it; most workers choose the build | 0 of 600 failures committed in a breakdown, and a burst needs nobody at 240 streams (simulated) |
| [Suspect failures](suspect-failures.md) | A doubtful failure is committed in time, marked, and redone | No result changes, and no pack is rewritten |
| [Doubt](doubt.md) | It is inherited, and only a person clears it | `wait` exits 3 until then |
| [The calibration loop](calibration-loop.md) | A run opens at once, and the ledger fixes each choice of file | 960 of 960 results named the bytes that were read |
| [Retention](retention.md) | Each site evicts only what its own archive is proven to have | Thirty runs through stores that hold five |
| [When the disks will be full](room-forecast.md) | A forecast in the status, and two alerts | |
| [A retry budget](retry-budget.md) | It lost, so blame stays | It failed a sound frame in 31 of 40 schedules of preemption, against none |
| [One result](one-result.md) | The first entry in a log, not a key for each frame | 86 kB/s against 120, at 240 results a second; a year is 0.4 MB |
| [etcd over the WAN](ledger.md) | Embedded, with its leader at the readout | A commit takes 115 ms; a dark site pauses them for under 0.8 s |
| [A member that has forgotten](ledger-amnesia.md) | A guard filters raft's messages after every start | Plain etcd lost 100 acknowledged writes; the guard none in 5,000 seeds |
| [A member with damaged files](ledger-damage.md) | A seal on each commit of etcd's database, and pages read with bounds | 0.1 ms a commit; 210 damaged members came back right |
| [Restoring a lost ledger](ledger-restore.md) | The first design, since replaced: an export of a keeper's mirror; the identity is written last | A full run came back from 4 MB read and 16 kB written |
| [One way to restore the ledger](ledger-backups.md) | Keepers put each change in the stores before they show it; a majority of blank members waits | 40 second results and 4 changed failures, then none |
| [A quorum of backups](backup-quorum.md) | A restore counts the stores that may have lost backups | Asking each site's first two stores was no proof |
| [Records outlive bytes](records-outlive-bytes.md) | A purge keeps passes and results | Three checks against losing a mark had each been passed |
| [Distrust in the ledger](distrust-in-the-ledger.md) | One record, by worker and serial | Listing a result after many redos takes 1.7 ms, where it took 28 |
| [The keeper's packages](keeper-packages.md) | Fifteen packages, which the keeper only wires | 145 lines, where there were 8,234 |
| [The layers of internal/](layers.md) | The roles at the top, and the rest by layer | 13 entries, where there were 42 |
| [Shares and quotas](fair-shares.md) | A free slot goes to the owner with the least load | One pass against nine had 0.10 of the slots; nine contests now come within 0.01 of their weights |
| **At size** | | |
| [The fixed cost of a small frame](small-frames.md) | Small outputs have turns of their own, and writes are shared | At f8cda1f, 2,400 frames a second were too many for 32 cores |
| [Spans](spans.md) | A store fetches the small frames that were ordered together as one copy, and a disk writes them in one round | A store pays about half as much for each. The whole job is still far from 0.3 ms |
| [Outputs by the batch](outputs-by-the-batch.md) | A small output comes in its worker's report, and a keeper stores and commits many at once | Four calls for each result become a few for each batch |
| [A keeper with a year of runs](keeper-at-scale.md) | Settled runs are reviewed one at a time; long spans of frames share a home | Their ranges take 63 MB of heap, down from 463 |
| [A store serves new frames from memory](recent-copies.md) | It keeps up to 1.5 s of what it writes, and only while new copies are read | Bytes read for each one written: 0.93, then 0.47 |
| [The failures at their true length](true-length.md) | Both passed on ten hosts, with 240 streams of small frames, after several plays that failed or had no verdict | A sag leaves many short gaps, and some live frames wait for its whole repayment |
| [A store uses all of its disks at once](many-disks.md) | Each copy writes for itself, in runs, on a disk that will finish it soon | Four capped disks of 0.60 GB/s: 0.11, then 0.46 to 0.50 |
| [Where frames go within a site](placement.md) | Spans of 16 frames that double as a run grows, over 12 to 32 stores | The busiest store has 1.06 of the mean, down from 1.67 |
| [Ten times the frames, for real](ten-times.md) | One shared program for each worker; polls gather news | 60,000 slots in 60 processes; 9 ms of CPU a frame |
| [Bursts of handshakes](handshake-storm.md) | Eight at a time to a peer | Before: 36,000 failed handshakes for 96,000 frames |
| [Slow connections look like a full link](true-rate.md) | The gate admits more for a moment, and sees whether more arrives. A slow buffer's second copies come from the other site | Sixteen buffers sent 53% of what was due; lighter weights at the gate, 55%. One slow buffer held four to 85% |
| [A jam must not feed itself](jammed-link.md) | Stuck transfers count, beyond a few; the round trip is timed by connecting | halcyon.yaml collapsed on a starved machine, and stayed so |
| [Both links at 40%](half-links.md) | Only a link with room rescues a first copy; a trial lasts five seconds | A fifth of the traffic crossed twice. Eight guesses failed, and one trace found it |
| [A full buffer behind a short link](full-buffers.md) | A frame waits a moment for room, while room is being made | Late refusals fell from 61 to 23. A plain sender has 31, or 7 if it waits too, but refuses more in all |
| [The link as one queue of pieces](link-in-pieces.md) | Stores ask for pieces; a keeper divides one window, which follows the link's queue. It replaces the gate of the entries above | Slow connections use 0.96 of the link, from 0.71. big-frames.yaml is hardly better, and a gigabyte costs half as much CPU again |
| [Seeds that fail](seeds-that-fail.md) | No decision: what a wider search found | Most causes are mended |
| [Where the link's time went](where-the-link-went.md) | Mend the frames that crossed twice and the probes, and leave the window as it is | Link use rose from 0.89 to 0.97 where packets are dropped (simulated) |
| [Three tenths of the rate](three-tenths-of-the-rate.md) | Trials of a larger window were built and removed | 3.6 GB/s failed in three plays: extra copies saturate slow hosts, and go on after the outage |
| [The first version at scale](first-version-at-scale.md) | No decision: the record of its large runs | 260 machines with small frames; 2.4 GB/s with no faults |
| [The link at true size](link-at-true-size.md) | A window of 0.6 s of the best rate, less if a queue shows; few connections, kept busy | Live p99 while catching up was 68 s by delay alone, and 4.2 s with both |
| **Using it** | | |
| [Trust](trust.md) | Certificates for nodes, tokens for clients, tickets for redirects | Argued, not measured |
| [Revocation](revocation.md) | Rising serials, in a list that only grows and needs no ledger; jobs get proxy certificates; stores count what readers take | The last open connection closes within 65 ms, on one machine |
| [Permits](permits.md) | A MAC with each lease, dated by the keeper's own clock | A stolen worker key gets its leases and no more, for 4 µs a frame |
| [The program's sandbox](sandbox.md) | Namespaces first, Landlock as the fallback | Thirteen ways to the key are closed, with or without root |
| [Inputs and files](inputs-and-files.md) | Inputs in scratch files; a file is named by its checksum, and belongs to no run | A task of 1.2 GB with a 1 GB file took its worker to 48 MB of memory |
| [Reads that yield](reads-that-yield.md) | Read when the redirect is followed, a piece at a time | With 32 readers, the median wait fell from 11.1 s to 1.5 s |
| [Client failover](client-failover.md) | A 404 stands only when every keeper that answers says it | A 5 s grace was outlasted under load |
| [Python, C++ and OpenAPI](other-languages.md) | Listings are held to the catalog; a sender stops only at a final answer; the description is written by hand, and checked twice | 150 MB/s through a restart of the buffer, with a worst wait of 4.3 s |
| [The dashboard](dashboard.md) | One judgement, in Go; the page only draws | The map of a whole run is 21 kB |
| [WebDAV](webdav.md) | Sixty lines, not the library | davix and gfal2 could list nothing through the library |
| [The archive](archive.md) | Bundles are worked out, never stored; a deletion names only the frames in those that the archive has | A bundle is laid out in 2.7 ms, with no frame read. Tape was only a stand-in |
| [Operations](operations.md) | Edit the cluster file and restart. The map has since replaced that | Following the procedures found three faults |
| [The layout](layout.md) | Decisions beneath their roles, `lab/` apart; durations in one place; six assertions | The linter holds it. The code did not get smaller |
| [Pruning](pruning.md) | One way for each thing; eight small features went | 473 lines, where we hoped for 1,000; another 538 only moved to the lab |
| [Words](words.md) | The field's words replace our metaphors. It has the key to the older entries | Argued, not measured |
| [Logs and output files](logs-and-output-files.md) | One object: the output, a tar file and a trailer | A failure had kept about 400 bytes of standard error |
| [A setup that runs once](load-once.md) | A fork for each set of parameters and files | 48 tasks with a load of 2 s take 4 s, where they took 14 |
| [Tags, ranges and samples](many-runs.md) | Tags are in the run's record, and the client loops over runs | Tagging 200 runs takes 1.1 s |
| [The first release](release.md) | One script, and a test that uses each file away from the source | That test took 168 s on a busy machine |
| **Checking it** | | |
| [The time that CI takes](ci-time.md) | Steps play side by side, in lanes | The aim of 40 minutes is missed: the simulation alone takes 35,000 CPU seconds |
| [Opening what the last release stored](upgrade-fixture.md) | A cluster that f8cda1f wrote is kept as a fixture | 310 answers must stay the same |
| [The first simulation](simulation.md) | The real decisions, in imitations of the roles, so that a seed replays. Since replaced | Ten bugs fixed, and 90 TB repaid |
| [Simulating the real roles](real-roles.md) | Virtual time and a seeded scheduler, by an overlay on Go's runtime | Every seed replays to the byte; three bugs fixed, and two shortfalls of the gate found |
| [People in the simulation](simulated-commands.md) | Commands go to two more runs, whose checkers know only what clients were told | 13 of the first 24 schedules find a fault in code that had passed thousands |
| [Drills](drills.md) | Record first, judge afterwards | Five planted bugs, five caught |
| [The independent check](verification.md) | Fourteen clusters side by side, judged from what clients saw | Fourteen findings in the first version; five in the check itself in the second |
| [Tests that were changed](changed-tests.md) | Someone who changed none reads each beside what it replaced, and plants bugs | Most of the looser ones are strict again, which found three small faults, and one of the link that is open. CI still plays fewer seeds |
| [The documents and the promises](promises-and-documents.md) | Restore each promise, and list its gap as a bug | Of 31 promises that had shrunk, eight are back in the documents, and one gap was a new bug |
| [`verify` after full stores](verify-after-full-stores.md) | No change | The differences were true, and gone after 1.3 s |
| [Reading the shells](review.md) | Read what the simulation does not run, and ask with no retries | Six bugs; the drills had met one of them |
| [Operators' mistakes](operators-mistakes.md) | Make each slip on a real cluster | Nine did harm, and each has a test |
| [A review of tasks and files](review-of-tasks.md) | Files get a share of each store; a pass that takes several slots saves up one worker | Beside a pass that takes one slot, such a pass got 38 to 52% of the slots, where it got none |
| [A review of deletion, the restore and whole passes](review-of-runs.md) | Attack each promise on a running cluster | Four faults, among them 29 second results from a ledger that was rolled back |
| [The drill's rig](drill-rig.md) | A namespace for each node; the packet mover is a real-time process | 99.9% of the link's cap under load, where a thread gave 9 to 85% |
| [Disks that die in a drill](drill-bad-disks.md) | A frozen filesystem, held by a guard process; listed frames are read back | The old store was caught by 11 reads in 10 s |
| [One command on each host](testbed.md) | Hosts work from one plan and one start time, and take no orders | A run on 255 machines needs a scenario, a layout and a list of names |
| [Honest measures of links](drill-honest-measures.md) | The WAN lowers TCP's receive window; link use counts each byte once | Slow connections use 0.71 of the link, where plain TCP uses 0.99 |
| [The benchmark's floor](bench-floor.md) | A bare relay, with TLS records batched | 3.4 CPU s/GB for 50 MB frames |
| [The cost of a gigabyte](cost-of-a-gigabyte.md) | Batched TLS records; large uploads take turns | 1.23 times the floor's CPU, from 1.55; 0.78 of its rate, short of 0.8 |
| [The cost of a byte](cost-of-a-byte.md) | Fewer wake-ups and hand-overs on the bulk path | Copying 50 MB frames went from 7.8 to 6.8 CPU s/GB |
| [What a worker costs](the-workers-cost.md) | Frames are lent to programs from reused memory | A 50 MB frame costs a worker 61 ms, where it cost 116 |
| [Calls without HTTP/2](cheap-calls.md) | Chunks on one TLS connection | A call costs about 185 µs, where it cost 266 to 366 |
| [What keepers and the ledger cost](keepers-cost.md) | Events in place of timers | A quarter less CPU in steady.yaml |
| [Asking others, in place of waiting](quick-failover.md) | A member stands once most have lost the leader | A new leader in about a second |
| [Verify, and send from a pipe](verify-and-send.md) | The stores reread, and only checksums travel | No frame crosses the network |
| [Twelve gigabytes a second](twelve-gigabytes.md) | No decision: the record of the large plays | 3.6 GB/s passed, and 12 GB/s lost 398 of 28,800 frames |
| [Twelve gigabytes a second, again](twelve-gigabytes-again.md) | 120 buffers and 300 stores, since a host moves 300 MB/s whatever its cores | 8.1 GB/s passed. At 12 GB/s four starved hosts refused 127 frames |
| [Twelve gigabytes a second, a third time](twelve-gigabytes-a-third-time.md) | One stream to a buffer, which left too few hosts for the stores | It failed by 19 frames of 28,800, and by 132 with standbys |
| [What the redesigns cost](cost-of-the-redesigns.md) | No decision: a comparison with f8cda1f | Workers use 74% more CPU in steady.yaml, and the other roles the same |
| [What the control plane costs](control-plane-cost.md) | No change: two savings showed no gain | A keeper uses 0.4 cores at Halcyon's counts; overload still collapses |
| [The cost at release 0.1.0](cost-at-the-release.md) | No decision: a comparison with f8cda1f | The whole job takes 10.9 CPU s/GB, where it took 15.0; the aim is 7.5 |
| [The suspected bugs](suspicions.md) | No decision: each suspicion's outcome | Seven bugs, of which three are mended |
| [The last check](the-last-check.md) | No decision: what an independent check of all the mends played | It found no lost data, and played only a part of lab/verification. Before 0.2.0, 312 of 323 outside scripts held, one is an open bug, and ten had no verdict |

## Declaring, and slow machines

| Decision | What won |
|---|---|
| [A program declares its directory](declared-directories.md) | No imitation. It supersedes [the program's view](the-programs-view.md) |
| [Resident and shared tasks](one-process-for-each-setup.md) | A process for each setup, and no guess at seeds |
| [What a build covers](what-a-build-covers.md) | All that is declared. The vote stays |
| [The memory of a whole task](memory-of-a-whole-task.md) | A cgroup, or else measuring |
| [A failure's log](a-failure-waits-for-its-log.md) | A failure is committed only with it |
| [Founding](an-operator-founds.md) | Only a command founds, and small shapes are refused |
| [Restarts and restores](a-restart-proves-nothing.md) | Only memory cannot be old |
| [Revocations](revocations-outlast-slips.md) | They outlast a wipe, and a repeat |
| [Extents](extents.md) | Only a statement sets one, and a pause confirms no gap |
| [A dead buffer](going-on-without-a-dead-buffer.md) | Passes and bundles go on, and are redone |
| [Evicting and purging](a-copy-goes-on-proof.md) | The tape gives each run back first |
| [Which files are frames](send-takes-a-pattern.md) | The user's pattern |
| [Late and unheard commands](late-and-unheard-commands.md) | They are refused |
| [Four verdicts](verdicts-by-the-facts.md) | Each goes by its own fact |
| [One request for many frames](one-request-for-many-frames.md) | Each frame of a batch is its own PUT inside the buffer |
| [A slow buffer](senders-share-a-stream.md) | Senders share the stream by speed |
| [A late buffer](slow-machines.md) | It sends each frame once, and chooses stores by their speed |
| [Exposed frames](exposed-frames.md) | Repair comes before tasks |
| [A slow store](slow-stores.md) | Work that waits there moves |
| [A slow worker](slow-workers.md) | It is the last resort |
| [Surveying the hosts](testbed-survey.md) | Pairs in three rounds, and roles by need |
| [A review of declared programs](review-of-declared-programs.md) | Five wrong outputs, two of them mended |
| [A review of the founding and of proof](review-of-founding-and-proof.md) | Five bugs, four of them mended |
| [A review of senders and extents](review-of-senders-and-extents.md) | Five bugs, all mended |
| [A review by recorded history](review-of-a-recorded-history.md) | Five plays, and no new bug |
| [A review of the rules for slow machines](review-of-slow-machines.md) | Eight drills held, and one older bug showed |

## Cheaper bytes, one owner, and large plays

| Decision | What won |
|---|---|
| [TLS records of our own](own-tls-records.md) | crypto/tls makes the handshake, our records carry the bytes, and OpenSSL's AES-GCM is linked statically |
| [A large frame's bytes](a-frames-bytes.md) | Uploads always borrow the disk's memory |
| [Handing over a frame](handing-over-a-frame.md) | The program gets the file into which it was fetched |
| [Timing every interface](timing-every-interface.md) | One opening for uproot's ranges, and a wider window for small frames |
| [The keeper's view](keeper-snapshots.md) | Snapshots of a run, queues of changed runs, and a private lock |
| [A short uplink](a-short-uplink.md) | It is told from full stores, and copies that crawl move |
| [Why buffers fill](why-buffers-fill.md) | A buffer with little room gathers smaller groups, and sooner |
| [The long tail of live frames](the-long-tail.md) | A store whose network has room asks for more of the window |
| [A capped link](a-capped-link.md) | The keeper that gives credit keeps an allowance, which yields to a pressed buffer |
| [What limits the cluster](what-limits-the-cluster.md) | Machines sample what their queues wait for, and one verdict names the limit |
| [A frame's time in each stage](a-frames-stages.md) | Each store keeps a ring of its latest frames, and is asked only by `where` |
| [The log of events](event-log.md) | Every keeper appends what the log has not yet said, by compare-and-swap |
| [A thousand machines](a-thousand-machines.md) | Backfill moves only once the link has room. It has the plays, and where their time went |
| [The last wrong outputs of programs](the-last-wrong-outputs.md) | Refusals, and four limits with their proofs |
| [A frame's attributes](attributes.md) | They travel in a copy's description, and are mixed into its checksum |
| [Placing tasks](placing-tasks.md) | By memory, devices and loaded processes. The vote on builds stays |
| [The tape is asked once](the-tape-is-asked-once.md) | Several runs are proven at a time |
| [Three refusals of a founding](three-refusals-of-a-founding.md) | Used secrets, one computer, and a hand-written file |
| [A review of proofs and foundings](review-of-proofs-and-foundings.md) | Three bugs, two of them mended |
| [A review of the path of the bytes](review-of-the-path-of-the-bytes.md) | Two bugs, both mended, and none in the TLS records |
| [A review of programs and placing](review-of-programs-and-placing.md) | Eight bugs, all mended. 6380 stays open |
| [A review of the keeper's snapshots](review-of-the-keepers-snapshots.md) | Idle clusters and six recorded plays, and no new bug |
| [A review of backfill and short uplinks](review-of-backfill-and-short-uplinks.md) | Three bugs, all open, which the new rules brought |
| [A review of events and max_rate](review-of-events-and-max-rate.md) | One wrong verdict and 6820, both mended |
| [A review of the last mends](review-of-the-last-mends.md) | Events, file names and slow stores held. One cure repeats for ever, which is bug 7020 |
| [A review of the batches by recorded history](review-of-batches-by-recorded-history.md) | Three drills of small frames, the recorded checks, and one bug, which is mended |
| [A review of attributes](review-of-attributes.md) | Four bugs, all mended. One mend leaves more of 6380 open |
| [A review of release 0.2.0 and its manual](review-of-the-release.md) | No fault in the product. One way to install was missing from the manual, and so were a few bounds |
| [A review of batches](review-of-batches.md) | No fault in the product, and one test that no longer fitted |
| [A review of the live feed, transport alone, and maintenance](review-of-the-feed-and-maintenance.md) | Five faults, all mended |
| [A review of the mends of bugs 3421, 6060 and 3801](review-of-the-keys-mends.md) | What they cost ordinary users, and two open bugs about room for outputs |

## Bugs

A file for each bug that was worked on: how it showed, who found it, its cause, the fix, the test, the cost, and what is left.
The [known issues](../docs/known-issues.md) list what is still open.

These files cover several of the mends since 0.1.0: [What an archive must prove](archive-proofs.md), [What the mends since 0.1.0 cost together](cost-of-the-mends.md), [Every place that destroys a copy](destroying-a-copy.md), [Who may loosen a safeguard](safeguards.md), [One contract for the four senders](senders-contract.md), [The program's view of its directory](the-programs-view.md), [What a store demands before it removes a frame](warrants.md), [Restoring from bundles](restoring-from-bundles.md), [Verdicts and their premises](verdicts-and-their-premises.md), [The claims that a bug has no mend](proofs-read-again.md).

**What the mends before 0.1.0 cost together.** `butterfly-lab bench` with 50 MB frames was run three times at `886f618`, in turn with `09b0664`, which is from before them all.
The medians are 8.68 CPU seconds a gigabyte against 8.26, 0.68 GB/s against 0.73, and a buffer's peak of 574 MB against 463. The floor's rate was 0.91 against 0.97, so most of the lower rate may be noise.

With frames of 50 MB, `butterfly-lab bench` showed no cost of the first of these fixes. Over three runs each, in turn on an idle machine, it took 7.9 CPU seconds a GB (7.8 to 8.3) with them and 8.2 (7.9 to 8.2) at 09b0664,
and carried 0.74 GB/s (0.69 to 0.79) against 0.75 (0.73 to 0.79). The cost to a keeper at 240 streams, or with a year of runs, was not measured. Each later fix states its own cost.

- [101](bugs/bug-101-users-bytes-pass-for-records.md): users' bytes could pass for the disk's own records
- [102](bugs/bug-102-conflicts-while-live.md): two contents under one name were not reconciled while a run was live
- [103](bugs/bug-103-slow-clock-displaces-saved-bytes.md): bytes from a slow clock displaced a saved frame's
- [104](bugs/bug-104-bad-sector-is-never-replaced.md): a copy with a real bad sector was never replaced
- [105](bugs/bug-105-one-failed-read-loses-a-copy.md): one failed read condemned the last copy
- [106](bugs/bug-106-up-to-date-too-soon.md): "Both sites are up to date" was said with frames still owed
- [107](bugs/bug-107-retired-buffer-takes-its-pins.md): a buffer was retired with its pins
- [108](bugs/bug-108-old-keeper-purges-unarchived-run.md): a keeper with an old cluster file purged a run that the archive lacked
- [109](bugs/bug-109-rotten-bundle-passes-the-check.md): a rotten bundle passed the archive's check
- [110](bugs/bug-110-part-of-a-frame.md): part of a frame was saved as the frame (ended)
- [111](bugs/bug-111-stuck-log-is-not-a-hang.md): one stuck write was never called a hang
- [112](bugs/bug-112-buffer-refuses-beside-idle-sites.md): a buffer with a full disk refused frames, and one with a dead disk could not restart
- [113](bugs/bug-113-restore-crowds-out-live-frames.md): a restore filled the buffers that a live run needed
- [114](bugs/bug-114-acknowledged-frames-set-aside.md): a buffer set aside frames that it had acknowledged (ended)
- [115](bugs/bug-115-deletion-takes-unseen-bytes.md): a deletion took saved bytes that it never saw
- [116](bugs/bug-116-keeper-without-a-route.md): a keeper with no route to the other site stopped the repair of its share
- [201](bugs/bug-201-disks-from-before-a-restore.md): a disk from before a restore replaced the restored ledger
- [202](bugs/bug-202-timeout-commits-cut-output.md): an output that was cut short at the timeout was committed
- [203](bugs/bug-203-resident-answers-shift.md): a resident program's second answer became the next frame's
- [204](bugs/bug-204-spoiled-file.md): one pass's program changed a calibration file for another (open in part)
- [205](bugs/bug-205-a-partial-calibration-is-called-whole.md): a calibration that rested on part of its run was called whole
- [206](bugs/bug-206-last-run.md): `last:PASS` took the wrong run's output
- [207](bugs/bug-207-keeper-behind.md): a keeper that was behind answered for the cluster (ended)
- [208](bugs/bug-208-short-listing.md): a listing left out what a silent store had
- [209](bugs/bug-209-incomplete-outputs-pass-for-whole.md): commands and clients passed incomplete outputs as whole
- [210](bugs/bug-210-a-cursor-outlives-its-end.md): a follower that resumed after a corrected end had the wrong results
- [211](bugs/bug-211-a-stray-number-spoils-its-run.md): one stray frame number had frames that were still to come recorded as lost
- [212](bugs/bug-212-a-stream-that-joins-is-left-out.md): a stream that joined an open run was in no task
- [213](bugs/bug-213-sound-tasks-failed.md): sound tasks were committed as failed (213 and 3401 are open)
- [214](bugs/bug-214-wrong-program-or-parameters.md): results were made with the wrong program or parameters
- [215](bugs/bug-215-old-results-pass-for-todays.md): an old run's results passed for today's
- [216](bugs/bug-216-data-is-safe-when-it-is-not.md): "Data is safe" while saved frames were destroyed or out of reach
- [217](bugs/bug-217-resent-frame-saved-too-soon.md): a destroyed frame that was sent again was saved too soon
- [218](bugs/bug-218-moved-stream.md): a frame in a moved stream's old buffer "was never sent"
- [219](bugs/bug-219-restore-takes-the-wrong-end.md): a restore took the wrong end, and its tasks ran without their inputs
- [220](bugs/bug-220-a-cache-keeps-half-a-frame.md): fsspec's cache served part of a frame
- [301](bugs/bug-301-overload-outlasts-its-outage.md): an overload outlasted its outage
- [302](bugs/bug-302-finished-work-thrown-away.md): finished work was thrown away on busy disks
- [303](bugs/bug-303-the-window-starves-itself.md): the window starved itself on slow connections
- [304](bugs/bug-304-a-full-buffer-drains-late.md): a full buffer drained too slowly after a cut
- [305](bugs/bug-305-frames-stay-in-a-buffer.md): a buffer kept frames for good after its disk had hung
- [306](bugs/bug-306-backups-hold-up-frames.md): large backups of the ledger held up frames
- [401](bugs/bug-401-strangers-exhaust-a-node.md): strangers could use up a node's memory (open in part)
- [402](bugs/bug-402-costly-passes.md): passes within every limit hung every keeper
- [403](bugs/bug-403-oversized-task.md): a task's size was not checked in an open run
- [404](bugs/bug-404-long-keys-of-runs.md): runs with long keys kept a restarted keeper from answering (open in part)
- [405](bugs/bug-405-readers-and-jobs-exhaust-a-node.md): a reader or a job could take gigabytes from a node (open in part)
- [406](bugs/bug-406-a-later-pass-fills-the-stores.md): a later pass could fill the stores
- [407](bugs/bug-407-physicist-controls-calibration.md): a physicist could cancel the calibration, or take its name
- [408](bugs/bug-408-lease-brought-back.md): one job kept a frame from ever getting a result
- [409](bugs/bug-409-files-cross-a-tokens-path.md): a token for one run read another run's output
- [501](bugs/bug-501-accept-failures-does-nothing.md): a pass whose tasks all fail never ended
- [502](bugs/bug-502-a-task-kills-workers-without-end.md): a pass's only task killed workers without end
- [503](bugs/bug-503-a-deadly-frame-is-late.md): a frame that kills its worker got its result late (open in part)
- [504](bugs/bug-504-bad-last-frames.md): bad frames at a run's end got no result
- [505](bugs/bug-505-handed-back-for-ever.md): a task was handed back for ever
- [506](bugs/bug-506-partial-span-never-due.md): a span that the detector left unfinished got no result
- [507](bugs/bug-507-wide-prompt-starved.md): a later pass starved a prompt program that takes several slots
- [508](bugs/bug-508-cut-site-gives-up.md): a site did without frames that the other had
- [509](bugs/bug-509-one-machine-down-at-a-first-start.md): with one machine down, a new cluster gave no results
- [510](bugs/bug-510-a-large-ledger-could-not-start.md): after two dark days, a ledger member ran out of memory at every start
- [511](bugs/bug-511-a-restarted-keeper-stored-every-pack-again.md): a restarted keeper stored every pack again before it showed a result
- [512](bugs/bug-512-a-download-hangs-with-its-disk.md): a download hung with its disk
- [513](bugs/bug-513-two-restarts-beside-a-dark-site.md): with a site dark, two restarted members stop the results (open)
- [601](bugs/bug-601-fewer-seeds.md): CI played fewer seeds than it once did
- [602](bugs/bug-602-the-operator-hid-a-stuck-pass.md): the simulated operator hid a stuck pass
- [603](bugs/bug-603-the-restore-was-spared.md): the simulation spared the ledger's restore two cases
- [604](bugs/bug-604-large-backups-and-lost-packs.md): no test restored a large backup, or met a lost pack
- [605](bugs/bug-605-checks-blind-to-overload.md): the checks could not see an overload
- [606](bugs/bug-606-lost-cases.md): four tests had each lost a case
- [607](bugs/bug-607-benchmark-year.md): `BenchmarkYear` no longer ran
- [701](bugs/bug-701-lost-history.md): what a lost part of the ledger's history leaves behind (ended)
- [702](bugs/bug-702-a-ledger-too-large-to-back-up.md): a ledger of over 1 GiB cannot be backed up
- [703](bugs/bug-703-wrong-site-and-unmounted-ledger.md): a store at the wrong site, and a ledger member whose disk is not mounted (ended)
- [704](bugs/bug-704-survivors-set-aside.md): a disaster is taken for a wipe, or a wipe for a disaster (ended)
- [705](bugs/bug-705-saved-withdrawn.md): `saved` could be withdrawn (ended)
- [706](bugs/bug-706-a-revoked-buffers-key.md): a revoked buffer's key can acknowledge frames (mended in part), and the cure for a false revocation
- [707](bugs/bug-707-a-buffer-of-tiny-frames.md): nothing bounds a buffer's number of frames
- [708](bugs/bug-708-four-cases-never-traced.md): four cases that were never traced (one is explained)
- [801](bugs/bug-801-revocation-returns-before-it-cuts.md): a revocation returned before it had closed the open connections
- [802](bugs/bug-802-a-near-stray-and-a-pause.md): a near stray and a pause have frames called lost before they are sent (open in part)
- [803](bugs/bug-803-a-file-turns-out-incomplete.md): a pass was not marked when its calibration file turned out incomplete
- [804](bugs/bug-804-a-replacement-is-taken-back.md): `get` gave a redo's bytes for an output that was only out of reach
- [805](bugs/bug-805-up-to-date-before-the-audit.md): "Both sites are up to date" could come before a settled run's checksums were compared
- [806](bugs/bug-806-audited-for-good.md): after a ledger restore with a loss, every run's outputs were gone through every second
- [807](bugs/bug-807-an-answer-after-giving-up.md): the Go client could take an answer that its own hanging up had provoked
- [808](bugs/bug-808-a-dead-stores-connection-counts.md): a dead store's quickest connection counted until its keeper restarted
- [809](bugs/bug-809-stream-moved-back.md): a stream that was moved back had frames in its silent buffer called lost
- [810](bugs/bug-810-recover-misses-lost-backups.md): `ledger recover` did not notice that the newest backups were gone (ended)
- [811](bugs/bug-811-padded-numbers-were-octal.md): `send --first 000012` saved frame 10
- [812](bugs/bug-812-an-extension-was-a-number.md): `send --follow` took the digits of an extension for the frame's number
- [813](bugs/bug-813-abandoned-end-undoes-a-reopening.md): an end that was abandoned at a paused keeper undid a later reopening
- [814](bugs/bug-814-an-uploaded-file-was-not-found.md): a file that had been uploaded was not found
- [815](bugs/bug-815-export-replaced-any-parquet.md): `export` overwrote any Parquet file
- [816](bugs/bug-816-get-hid-lost-frames.md): `get --pass --dir` said nothing of lost frames
- [817](bugs/bug-817-recursive-copy-exits-0.md): the documented `gfal-copy --recursive` exited 0 without most files
- [818](bugs/bug-818-withdrawn-losses-come-back.md): withdrawn loss records came back
- [819](bugs/bug-819-a-relayed-frame-was-forgotten.md): a relayed frame was forgotten just after its 201
- [820](bugs/bug-820-a-late-frame-was-denied.md): a late frame was denied on the word of its old loss record
- [821](bugs/bug-821-old-buffer-is-not-asked.md): a run that began during a move never asked the stream's old buffer
- [822](bugs/bug-822-loss-beside-a-silent-store.md): a loss is recorded while a store is silent
- [823](bugs/bug-823-a-replaced-output-passed-for-whole.md): a keeper that was cut off served a replaced output as whole
- [824](bugs/bug-824-cut-off-keeper-did-not-pause.md): `pass pause` exited 0 and did nothing at a cut-off keeper
- [825](bugs/bug-825-a-cut-off-keeper-denied-saved-frames.md): a keeper that was cut off denied saved frames
- [826](bugs/bug-826-frames-on-added-stores-read-destroyed.md): frames on added stores were recorded as destroyed
- [827](bugs/bug-827-forced-deletion-of-a-receiving-run.md): `run delete --force` deleted a run that was receiving frames
- [828](bugs/bug-828-lowered-max-frame.md): after `max_frame` was lowered, a pass over larger saved frames never ended
- [829](bugs/bug-829-second-restore-was-refused.md): `run restore` could not be run again once it had ended the run
- [830](bugs/bug-830-old-disk-after-the-ledger-grew.md): a member with its disk from before the ledger grew exited at every start
- [831](bugs/bug-831-keepers-that-are-apart.md): keepers that were apart left streams to nobody
- [832](bugs/bug-832-workers-stay-with-a-blind-keeper.md): workers stayed with a keeper that reached none of its stores (open in part)
- [833](bugs/bug-833-refusal-beyond-the-end.md): a frame that was refused beyond the end was listed as kept
- [834](bugs/bug-834-complete-pass-was-not-stopped.md): pausing or cancelling a pass that was complete for now did nothing
- [835](bugs/bug-835-late-request-undoes-a-command.md): a request that was given up arrived later, and deleted a run that had been undeleted
- [836](bugs/bug-836-python-was-short-in-silence.md): three Python calls gave neither an error nor a warning
- [837](bugs/bug-837-shorter-end-stands.md): of two ends that were given apart, the shorter stood
- [838](bugs/bug-838-as-of-passes-over-an-unread-disk.md): `as_of` passed over a buffer's unread disk
- [839](bugs/bug-839-a-repeat-without-a-length-was-refused.md): a full buffer refused a repeat that had no length
- [840](bugs/bug-840-a-listing-left-out-held-frames.md): a listing left out frames that were held out of reach
- [841](bugs/bug-841-follow-lost-its-watch.md): `send --follow` saved half a file after its directory was made anew
- [842](bugs/bug-842-webdav-listed-outputs-beyond-the-end.md): WebDAV listed outputs beyond a forced end
- [843](bugs/bug-843-last-passes-over-a-deleted-run.md): `last:` took an older run's output once the previous run was deleted
- [844](bugs/bug-844-upgrade-stopped-at-a-conflict.md): the upgrade from disk format 2 could not go on if a frame had two contents
- [845](bugs/bug-845-restarted-keeper-forgets-alarms.md): a restarted keeper forgot its alarms
- [846](bugs/bug-846-one-run-taken-for-two.md): a run that is opened at both sites of a new cluster can be taken for two
- [847](bugs/bug-847-one-seed-two-histories.md): a seed of the simulation sometimes gave two histories
- [848](bugs/bug-848-padded-run-in-a-files-path.md): zeros in a file's path let its run be deleted
- [849](bugs/bug-849-redo-keeps-a-purged-runs-file.md): no redo cured a pass once its file's run was purged
- [850](bugs/bug-850-files-of-files.md): one question about a pass took exponential time
- [851](bugs/bug-851-leaving-a-loop-of-results-panicked.md): leaving a loop over results could panic
- [852](bugs/bug-852-any-pass-under-a-redos-name.md): the detector's token could begin any pass
- [853](bugs/bug-853-unread-answers-hold-up-leases.md): jobs that left long answers unread could hold up other workers' leases (open in part)
- [854](bugs/bug-854-purge-took-an-unreadable-copy.md): a purge took an intact last copy that was in no bundle
- [855](bugs/bug-855-unreadable-renamed-a-bundle.md): a bundle was renamed when an unreadable copy was given up
- [856](bugs/bug-856-uploads-of-unknown-length-took-any-memory.md): uploads of unknown length took memory beyond a buffer's capacity
- [857](bugs/bug-857-loss-beyond-the-end-is-not-reported.md): frames that were destroyed beyond a run's end left the status green
- [858](bugs/bug-858-settled-run-is-deleted-while-receiving.md): `run delete --force` deleted a settled run that was receiving frames
- [859](bugs/bug-859-python-waited-for-every-output.md): Python spent its whole patience on every output while the ledger was away
- [860](bugs/bug-860-late-revocation-shuts-out-the-successor.md): a revocation that was given up arrived later, and shut out the new certificate
- [861](bugs/bug-861-keepers-with-different-files.md): keepers with different cluster files leave streams to nobody
- [862](bugs/bug-862-many-silent-keepers.md): many silent keepers stall their site's stores
- [863](bugs/bug-863-opening-fails-in-a-slow-moment.md): an opening failed for good in a slow moment
- [864](bugs/bug-864-a-second-process-was-cut-off.md): the worker cut a program's second process off, and committed what it made
- [865](bugs/bug-865-a-keeper-that-never-ran.md): a restore is refused for a keeper that never ran
- [866](bugs/bug-866-wait-passes-over-unknown-frames.md): `wait` passed over frames that nobody had accounted for
- [867](bugs/bug-867-backups-lost-with-the-ledger.md): a restore is refused when a keeper's backups were lost just before the ledger (ended)
- [868](bugs/bug-868-sites-redo-each-others-redos.md): two sites redid each other's redos without end
- [869](bugs/bug-869-an-exit-passed-for-an-output.md): a function that exited had an empty output committed as ok (ended)
- [870](bugs/bug-870-a-file-that-is-open-for-writing.md): `send FILE...` saved half of a file that was still open for writing
- [871](bugs/bug-871-a-follower-of-a-deleted-run.md): a follower of a deleted run waited for ever
- [872](bugs/bug-872-a-cursor-of-another-listing.md): a cursor from another run or pass skipped results
- [873](bugs/bug-873-a-group-without-results.md): Python's listings said nothing of results that were still to come
- [874](bugs/bug-874-a-second-digest-line.md): a wrong digest in a second `Digest` line was passed over
- [875](bugs/bug-875-a-shared-task-outlived-its-timeout.md): a shared program's task ran on after its timeout (ended)
- [876](bugs/bug-876-forced-delete-misses-a-reused-number.md): a forced deletion took a run that was being taken under a deleted number
- [877](bugs/bug-877-added-machines-pass-for-a-new-cluster.md): stores and a keeper that were added passed for a new cluster
- [878](bugs/bug-878-a-mark-is-lost-during-a-grace.md): the mark of an incomplete calibration was lost during a grace
- [879](bugs/bug-879-redo-passes-over-hidden-results.md): `redo WORKER` passed over hidden results
- [880](bugs/bug-880-restore-forgets-that-a-file-is-incomplete.md): a restored run forgot that its file was incomplete
- [881](bugs/bug-881-restored-prompt-pass-differs.md): a restored run's prompt pass differed from the old run's
- [882](bugs/bug-882-any-added-keeper-began-a-new-cluster.md): any keeper that was added with stores began a new cluster
- [883](bugs/bug-883-a-silent-name-server-stopped-the-sender.md): a silent name server stopped the C++ sender
- [884](bugs/bug-884-an-extension-for-a-number.md): `send --follow` took `12.uint16_le` for frame 16
- [885](bugs/bug-885-one-host-with-two-spellings.md): two stores on one host passed the cluster file's check
- [886](bugs/bug-886-one-site-fails-sound-frames.md): one site failed sound frames
- [887](bugs/bug-887-a-broken-program-fails-its-frames.md): a program that breaks has more than ten failures committed
- [888](bugs/bug-888-unfit-workers-failed-an-only-task.md): one site's unfit workers failed a pass's only task
- [889](bugs/bug-889-no-room-for-a-canary.md): a mended prompt program got no canary
- [890](bugs/bug-890-preemption-after-accept-failures.md): preemption failed a sound task once failures were accepted
- [891](bugs/bug-891-a-killed-shrink-filled-the-disk.md): a killed shrink filled a member's disk
- [892](bugs/bug-892-redo-stops-at-a-retired-program.md): `redo WORKER` stopped at a retired program
- [893](bugs/bug-893-split-proposals.md): one keeper split the vote for a new cluster's incarnation
- [894](bugs/bug-894-restore-is-refused-by-todays-passes.md): `run restore` was refused by the cluster file's later passes
- [895](bugs/bug-895-delete-takes-a-run-whose-gaps-are-filling.md): a run was deleted while its lost frames were arriving
- [896](bugs/bug-896-restore-in-a-grace-loses-its-mark.md): a run that was restored during its calibration's grace lost its mark
- [897](bugs/bug-897-a-silent-relay.md): the Go client left a buffer that was relaying its frame
- [898](bugs/bug-898-a-shared-program-reloaded-without-end.md): one stuck task made a shared program reload without end
- [899](bugs/bug-899-preemption-of-a-program-that-catches-it.md): preemption failed a sound task whose program catches the signal
- [900](bugs/bug-900-added-keeper-gives-an-empty-catalog.md): a keeper that is added together with stores gave an empty catalog
- [901](bugs/bug-901-a-bad-frame-with-a-false-output.md): a bad frame with an output that could not be committed got no result
- [902](bugs/bug-902-a-bad-frame-waits-twice.md): a bad frame with a false output waited twice
- [903](bugs/bug-903-file-put-took-part-of-a-pipe.md): `file put` took part of a pipe for the file
- [904](bugs/bug-904-a-size-for-a-number.md): `send --follow` took `12.1024x1024.raw` for frame 1024
- [905](bugs/bug-905-a-wrapper-hid-a-failed-function.md): a function that failed behind a wrapper had an empty output committed as ok
- [906](bugs/bug-906-a-slow-program-broke-unannounced.md): a slow program broke, and its pass said `running`
- [907](bugs/bug-907-the-zeros-of-a-sized-file.md): `send` took the zeros of a sized file on standard input for frames
- [908](bugs/bug-908-a-restore-missed-lost-packs.md): `ledger recover` did not notice that packs were gone
- [909](bugs/bug-909-a-directory-for-an-empty-file.md): gfal2 took a directory for an empty file
- [910](bugs/bug-910-a-revoked-workers-late-output.md): a revoked worker's outputs were committed after `redo WORKER`
- [911](bugs/bug-911-a-result-waited-out-a-stores-grace.md): a result waits out a dead store's grace, though the other site has the frame
- [912](bugs/bug-912-a-library-printed-into-the-output.md): what a library printed under Go's `Serve` was committed as output
- [913](bugs/bug-913-a-changed-script-kept-its-build.md): a changed script kept its build's ID
- [914](bugs/bug-914-follow-hid-refused-frames.md): `send --follow` said nothing of refused frames
- [915](bugs/bug-915-an-added-node-knows-no-revocation.md): an added node knows of no revocation (mended in the procedure only)
- [916](bugs/bug-916-an-outdated-keeper-denied-a-file.md): a keeper that lacked the new stores denied an uploaded file
- [917](bugs/bug-917-a-fork-answered-for-its-function.md): a fork of a Python function answered in its place
- [918](bugs/bug-918-frame-size-was-ignored.md): `send FILE --frame-size` ignored the flag
- [919](bugs/bug-919-a-parameter-was-not-utf-8.md): `--param` replaced bytes that are not UTF-8
- [920](bugs/bug-920-size-was-given-twice.md): a block cache and a pickled file raised TypeError; the block cache is now refused (bug 926)
- [921](bugs/bug-921-get-hid-a-stalled-pass.md): `get --pass` with FRAMES said nothing of a conflict
- [922](bugs/bug-922-the-wrong-stage-held-the-mark.md): a pipeline's stage that stopped with status 0 gave an empty output
- [923](bugs/bug-923-a-line-was-misread.md): two kinds of shell line were misread for their build (ended)
- [924](bugs/bug-924-a-fork-lost-its-status.md): in a shared Python program, a fork's `sys.exit(3)` had status 0
- [925](bugs/bug-925-a-moved-stdout-was-ignored.md): Go's `Serve` ignored an `os.Stdout` that the program had moved
- [926](bugs/bug-926-a-block-cache-gave-zeros.md): fsspec's block cache gave zeros for a frame's bytes
- [927](bugs/bug-927-a-cancelled-pass-hid-a-mark.md): a cancelled pass hid an incomplete calibration from a deletion (mended in part)
- [928](bugs/bug-928-a-renewed-workers-old-outputs.md): a renewed worker's old outputs are committed after `redo WORKER`
- [929](bugs/bug-929-a-pack-lost-at-both-sites.md): a pack of results can be lost with one store at each site
- [930](bugs/bug-930-a-new-pass-says-stalled.md): a new pass says at first that its file cannot be read
- [942](bugs/bug-942-tasks-shared-a-directory.md): a worker's tasks shared one working directory
- [943](bugs/bug-943-preemption-committed-short-outputs.md): preemption committed short outputs as ok
- [944](bugs/bug-944-files-were-misread.md): cluster files and scenarios were misread (mended)
- [945](bugs/bug-945-old-file-shortens-a-grace.md): one keeper's old file purged a run that was promised a day
- [946, 947, 961, 962 and 963](bugs/bug-946-grid-tools-as-used.md): grid tools as their users have them
- [948](bugs/bug-948-a-copy-overwrote-its-own-files.md): a copy through fsspec overwrote its own files (mended)
- [949, 950, 966 and 970](bugs/bug-949-tokens-that-outlast.md): work outlasts its token, and its issuer
- [951](bugs/bug-951-checksums-that-were-passed-over.md): a sender's checksums were passed over
- [952](bugs/bug-952-too-many-frames.md): too many frames a second cut the rate at which any were taken (open in part)
- [953](bugs/bug-953-streams-that-took-no-part.md): streams that took no part in a run were listed as lost
- [954](bugs/bug-954-a-banner-became-output.md): what a library printed before `serve` became part of the output
- [955](bugs/bug-955-anybody-cancels-a-pass.md): a physicist could cancel anybody's pass
- [964](bugs/bug-964-sound-archives-were-refused.md): the check refused sound archives (mended)
- [965](bugs/bug-965-closed-files-kept-their-sockets.md): closed files kept their sockets (mended)
- [967](bugs/bug-967-last-only-in-the-command.md): run control could not use `last:`
- [968](bugs/bug-968-a-full-site-floods-its-link.md): a full site flooded its link
- [969](bugs/bug-969-verdicts-that-mislead.md): a healthy cluster warned, and a full one gave the wrong advice
- [971](bugs/bug-971-a-needless-redo.md): work is repeated after two outages in a row (open in part)
- [973](bugs/bug-973-benchmarks-that-nothing-ran.md): lab/load's workers got no results, and nothing ran it
- [1080 and 1081](bugs/bug-1080-links-are-not-files.md): two mends broke sound programs (open in part)
- [1101](bugs/bug-1101-a-queue-passes-for-distance.md): a store that is rightly listed was told to correct its location (open in part)
- [1140](bugs/bug-1140-marks-without-an-identity.md): a keeper that died in a new cluster's first seconds refused a restored ledger (mended)
- [1141](bugs/bug-1141-a-crash-cost-a-copy.md): each crash of a resident program cost a copy of its directory (mended)
- [1388](bugs/bug-1388-a-rolling-upgrade-lost-frames.md): an upgrade of one node at a time made the buffers refuse frames
- [1400](bugs/bug-1400-a-gap-raised-a-false-alarm.md): a skipped frame raised the alarm that frames are not being saved
- [1200](bugs/bug-1200-small-frames-hide-a-full-network.md): small frames hid a store's full network (mended)
- [1420](bugs/bug-1420-a-relayed-frame-passed-for-copied.md): a relayed frame passed for copied (mended)
- [1522](bugs/bug-1522-frames-stranded-at-a-slow-site.md): a full buffer waited for the slow site (mended)
- [1422](bugs/bug-1422-pinned-frames-gave-way-past-their-deadline.md): pinned frames gave way past their deadline (mended)
- [1440](bugs/bug-1440-busy-sites-bar-a-split.md): busy sites bar a split
- [1480](bugs/bug-1480-lost-frames-that-turned-up.md): frames were called lost, and then turned up (no fault found) (open)
- [1540](bugs/bug-1540-a-liar-hid-a-stall.md): a worker without outputs hid a stall
- [1650 to 1659](bugs/bug-1650-the-dashboard-said-what-was-not-so.md): the dashboard said what was not so
- [1690](bugs/bug-1690-brief-tasks-starved-other-passes.md): a pass of brief tasks starved every other later pass
- [1710](bugs/bug-1710-safe-in-no-archive.md): frames that both archives had lost were called safe
- [1711](bugs/bug-1711-verify-read-memory.md): `verify` checked memory in place of the disk
- [1720](bugs/bug-1720-xrootd-loses-answers.md): XRootD loses answers, and two tests hung
- [1730](bugs/bug-1730-stale-above-dir.md): a resident program read an old calibration from above its `dir`
- [1634 to 1636](bugs/bug-1634-waste-on-crawling-disks.md): crawling disks wasted their time (1637 is open)
- [1610 and 1611](bugs/bug-1610-starved-downloads.md): an idle store starved its readers
- [1638](bugs/bug-1638-a-split-fed-itself.md): a split fed itself
- [1752 to 1755](bugs/bug-1752-to-1755-output-files.md): half an output file was committed, and `get --dir` failed (partly mended)
- [1639](bugs/bug-1639-copies-stall-after-a-cut.md): a buffer's copies stalled after a cut
- [1367](bugs/bug-1367-a-terminated-child-drops-its-queue.md): a Pool's child dropped its queue
- [1753](bugs/bug-1753-get-stops-at-a-task-without-the-file.md): `get --file` stopped at a task without that file
- [1754](bugs/bug-1754-get-cannot-write-a-long-name.md): `get --dir` could not write a long name
- [1758](bugs/bug-1758-a-later-pass-starves.md): a later pass gets no slot beside a live run (open)
- [2001](bugs/bug-2001-senders-forget-frames.md): senders forgot frames that one buffer alone had
- [2002](bugs/bug-2002-flush-takes-silence-for-yes.md): a flush took a buffer's silence for its word
- [2003](bugs/bug-2003-python-cannot-rescue-a-slow-frame.md): Python could not send a large frame again over a slow link
- [2004](bugs/bug-2004-the-scrubber-read-the-page-cache.md): the scrubber read small copies from the page cache
- [2005](bugs/bug-2005-retention-guards-a-deletion.md): `run delete` purged a run that `retention` had never archived (mended)
- [2006](bugs/bug-2006-part-is-called-archived.md): `run list` called a part of a run archived
- [2007](bugs/bug-2007-eviction-to-a-removed-archive.md): frames were evicted to an archive that had just been removed
- [2008](bugs/bug-2008-emptied-archive-is-trusted.md): a rebuilt site's empty archive was taken to have its runs
- [2009](bugs/bug-2009-lost-tape-passes.md): a file on a lost tape passed for sound
- [2010](bugs/bug-2010-buffer-is-closed-before-removal.md): a standby was removed while it took a frame (mended)
- [2011](bugs/bug-2011-unproven-frames-are-called-evicted.md): frames were called evicted with no proof
- [2012](bugs/bug-2012-half-an-index-on-a-full-disk.md): a full disk served with half an index
- [2013](bugs/bug-2013-a-restarted-keeper-trusted-a-pin.md): a restarted keeper left saved frames on one store
- [2014](bugs/bug-2014-owed-frames-are-evicted.md): frames that the other site lacked were evicted early
- [2015](bugs/bug-2015-unread-tape.md): frames were evicted on bundles that nobody had read
- [2016](bugs/bug-2016-older-deletion-keeps-its-grace.md): a deletion by f8cda1f lost its grace to a later file (mended)
- [2017](bugs/bug-2017-one-archive-passes-for-two.md): one archive passed for both sites'
- [2018](bugs/bug-2018-restart-passes-the-same-checks.md): a restart moved an archive with no `--give-up` (mended)
- [2019](bugs/bug-2019-lost-outputs-stay-lost.md): outputs that an archive lost were never copied again
- [2020](bugs/bug-2020-failed-scrub-is-silent.md): a scrub that failed said nothing
- [2021](bugs/bug-2021-a-shorter-scrub-period-was-ignored.md): a shorter `scrub_period` was ignored
- [2022](bugs/bug-2022-no-clock-orders-files.md): a wrong clock hid an edited file (mended)
- [2101](bugs/bug-2101-a-repointed-link-was-not-seen.md): a link that was pointed elsewhere was not seen
- [2102](bugs/bug-2102-recall-serves-other-bytes.md): a recall served other bytes than were evicted
- [2103](bugs/bug-2103-a-run-opened-in-a-cut.md): a run that was opened in a cut got an old calibration
- [2104](bugs/bug-2104-a-stopped-program-succeeded.md): a program that was told to stop had half an output committed (3182 is open)
- [2105](bugs/bug-2105-a-killed-stage-went-unnoticed.md): a pipeline that lost a stage was ok
- [2107](bugs/bug-2107-the-locale-garbles-parameters.md): the locale garbled a parameter
- [2108](bugs/bug-2108-a-memory-limit-dropped-variables.md): a memory limit dropped exported functions
- [2109](bugs/bug-2109-a-pass-took-the-build-that-was-replaced.md): a pass that began just after `cluster apply` took the old build
- [2110](bugs/bug-2110-a-noexec-scratch-ran-another-tool.md): on a noexec scratch, a program ran another tool
- [2111](bugs/bug-2111-a-worker-removed-anothers-scratch.md): a worker removed another's scratch, and a task lost its files
- [2112](bugs/bug-2112-a-calibration-of-nothing.md): a calibration that was made of nothing was taken
- [2113](bugs/bug-2113-the-guides-shared-program.md): the guide's shared program hid failures
- [2115](bugs/bug-2115-a-frame-in-a-pipe.md): a program could not measure its frame
- [2117](bugs/bug-2117-a-piped-frame-is-ignored.md): a frame that a wrapper piped was ignored
- [2118](bugs/bug-2118-a-residents-output-directory-was-replaced.md): a resident program's output directory was replaced under it
- [2119](bugs/bug-2119-a-sample-took-every-frame.md): a task read frames that its pass had left out
- [2120](bugs/bug-2120-shared-tasks-share-too-much.md): shared tasks had one position in a file, and drew the same numbers
- [2121](bugs/bug-2121-a-late-file-was-the-next-frames.md): a resident program's late file was committed as the next frame's (3183 is open)
- [2122](bugs/bug-2122-a-workers-variables-passed-for-the-tasks.md): a worker's variables passed for the task's
- [2123](bugs/bug-2123-unreplaced-variable.md): a program got a variable's name for its value (mended)
- [2124](bugs/bug-2124-a-setup-replaces-anothers-files.md): one pass's setup replaced another's calibration
- [2201](bugs/bug-2201-joined-streams-edges.md): a stream that joined a run lost frames in silence (mended)
- [2202](bugs/bug-2202-a-half-emptied-disk-undid-a-wipe.md): a half-emptied disk undid a wipe
- [2203](bugs/bug-2203-witness-after-a-removal.md): a stream's heir denied frames that a site held (mended)
- [2204](bugs/bug-2204-denial-needs-a-current-map.md): a keeper with an old map denied saved frames (mended)
- [2205](bugs/bug-2205-a-restore-forgot-shown-results.md): a restore succeeded without results that had been shown
- [2206](bugs/bug-2206-left-out-frames-count-as-covered.md): a restore took left-out frames as covered
- [2207](bugs/bug-2207-salvage-left-a-frame-out.md): `salvage` exited 0 without a frame
- [2208](bugs/bug-2208-deletion-commits-with-its-checks.md): `run delete` and `run reopen` both succeeded (mended)
- [2209](bugs/bug-2209-python-exits-0-with-frames-unsent.md): a script exited 0 with its frames unsent
- [2210](bugs/bug-2210-a-proxys-503.md): a proxy's 503 was taken for a loss
- [2211](bugs/bug-2211-archive-keeps-a-replaced-output.md): the archive kept a replaced output unmarked
- [2212](bugs/bug-2212-deleted-run-comes-back.md): a recall brought a purged run back
- [2213](bugs/bug-2213-fsspec-drops-names-with-brackets.md): `fs.get` dropped names with brackets
- [2214](bugs/bug-2214-get-mixes-two-attempts.md): `get` mixed two attempts' files
- [2215](bugs/bug-2215-map-lists-the-old-members.md): `cluster show` listed the ledger's old members (mended)
- [2216](bugs/bug-2216-c-prints-to-the-wrong-log.md): what C printed went to another task's log
- [2217](bugs/bug-2217-a-redo-of-a-sample-took-the-run.md): a redo of a sample took the whole run
- [2218](bugs/bug-2218-follow-guesses-a-number.md): `send --follow` took a bit depth for the frame
- [2219](bugs/bug-2219-a-plain-get-serves-a-doubted-output.md): a plain GET served a doubted output
- [2220](bugs/bug-2220-archive-keeps-a-corrected-end.md): the archive never heard of a corrected end
- [2221](bugs/bug-2221-fsspec-reads-a-doubted-pass.md): fsspec read a doubted pass in silence
- [2222](bugs/bug-2222-results-and-their-pass-disagree.md): results and their pass disagreed about doubt
- [2224](bugs/bug-2224-cut-off-site-denies-a-recall.md): a site that was cut off denied a recall
- [2225](bugs/bug-2225-forecast-counts-on-a-stuck-archive.md): the forecast of room counted on a stuck archive
- [2228](bugs/bug-2228-a-restore-forgot-a-pin.md): a restore forgot a pin or a tag that had been acknowledged
- [2229](bugs/bug-2229-a-second-restore-forgot-a-distrust.md): a second restore forgot a distrust
- [2232](bugs/bug-2232-digits-are-cut-off.md): the dashboard cut digits off
- [2233](bugs/bug-2233-a-discard-made-a-site-behind.md): a discard made a site "behind"
- [2238](bugs/bug-2238-a-restarted-keeper-invented-a-debt.md): a restarted keeper invented a debt
- [2301](bugs/bug-2301-purge-during-copy-kills-keepers.md): a purge during a copy killed both keepers
- [2302](bugs/bug-2302-tabbed-value-crashes-nodes.md): a value that begins with a tab crashed every node (mended)
- [2303](bugs/bug-2303-a-crashed-node-stayed-dead.md): the shipped units never restarted a crashed node
- [2304](bugs/bug-2304-one-report-shut-a-worker-out.md): one outdated report shut a worker out for good
- [2305](bugs/bug-2305-a-frame-was-never-tried-again.md): a frame was never tried again
- [2310](bugs/bug-2310-a-discard-stopped-the-live-run.md): discarding a rolling calibration stopped the live run
- [2311](bugs/bug-2311-clients-and-a-silent-name-server.md): clients could not connect while a name server was silent
- [2312](bugs/bug-2312-a-dead-standby-kept-gaps-open.md): a dead standby kept other buffers' gaps unknown
- [2313](bugs/bug-2313-stalled-pass-blocks-recalls.md): a stalled pass kept other passes from their evicted frames
- [2314](bugs/bug-2314-accepted-parameters-started-no-program.md): parameters that were accepted started no program
- [2317](bugs/bug-2317-no-task-ended-on-nfs.md): with scratch on NFS, no task with files ended
- [2319](bugs/bug-2319-s3-addresses-expire.md): S3 addresses expired while they waited
- [2320](bugs/bug-2320-staged-bundles-stay-pinned.md): staged bundles were never released
- [2321](bugs/bug-2321-redirector-gets-no-bundle.md): no bundle got past an XRootD redirector
- [2324](bugs/bug-2324-mended-authority-is-not-read.md): a mended `ca` file was not read
- [2325](bugs/bug-2325-python-waits-for-no-run.md): Python waited for a run that does not exist
- [2326](bugs/bug-2326-a-stray-number-exhausts-readers.md): a stray frame number exhausted readers
- [2327](bugs/bug-2327-cold-objects-are-not-restored.md): bundles in a cold S3 class could not be recalled
- [2329](bugs/bug-2329-silent-archive-is-not-reported.md): an unanswered request stopped the archiving in silence
- [2330](bugs/bug-2330-wrong-clock-hangs-a-recall.md): a wrong clock made a recall wait for ever
- [2333](bugs/bug-2333-a-spent-process-was-kept.md): a resident process that could only fail was kept
- [2335](bugs/bug-2335-dropped-staged-bundle.md): a staged bundle that was dropped was awaited for ever
- [2336](bugs/bug-2336-failed-mount-is-final.md): one failed tape mount was final
- [2401](bugs/bug-2401-follow-dies-on-a-removed-file.md): `send --follow` died when saved files were removed
- [2402](bugs/bug-2402-python-breaks-off-uploads.md): Python broke off uploads that were moving
- [2403](bugs/bug-2403-busy-buffer-is-not-drained.md): a buffer was called drained between two frames (mended)
- [2404](bugs/bug-2404-give-up-waives-only-its-name.md): giving a buffer up gave its streams up too (mended)
- [2405](bugs/bug-2405-another-clusters-map.md): a rehearsal's directory brought its map into the real cluster (mended)
- [2406](bugs/bug-2406-cpp-loses-its-ca.md): the C++ sender lost its CA after a change of directory
- [2407](bugs/bug-2407-pins-shut-out-a-large-frame.md): pins shut out a large frame
- [2408](bugs/bug-2408-an-unheard-store-had-no-grace.md): a store that a keeper had never heard had no grace
- [2409](bugs/bug-2409-a-lost-log-pinned-a-whole-buffer.md): a lost log pinned a whole buffer
- [2501](bugs/bug-2501-keepers-key-loosens-no-safeguard.md): one keeper's key redirected the archives (mended)
- [2503](bugs/bug-2503-a-physicist-distrusted-a-worker.md): a physicist's token could distrust a worker
- [2509](bugs/bug-2509-users-text-steers-the-terminal.md): a user's text steered another's terminal
- [2510](bugs/bug-2510-token-is-shown-unasked.md): the token went to a host that had not asked for it
- [2602](bugs/bug-2602-early-bundles-are-of-another-run.md): bundles from before the calibration were taken for another run's
- [2603](bugs/bug-2603-recall-gives-up-while-room-is-made.md): `run recall` gave up while its room was being made
- [2605](bugs/bug-2605-s3-key-that-cannot-list.md): an S3 key that could not list archived nothing, with no reason given
- [2606](bugs/bug-2606-port-443-breaks-the-signature.md): an S3 address with port 443 had a wrong signature
- [2608](bugs/bug-2608-get-by-checksum-needs-a-site.md): `get --checksum` needed a site
- [2609](bugs/bug-2609-go-sender-fails-every-flush.md): one loss failed every later flush
- [2611](bugs/bug-2611-silent-stream-has-no-bundle.md): a stream that sent nothing had no bundle in the archive
- [2612](bugs/bug-2612-fsspec-does-not-wait-for-a-token.md): fsspec did not wait for a renewed token
- [2613](bugs/bug-2613-salvage-wrote-to-its-source.md): `salvage` wrote to its source, and so refused a read-only disk
- [3001](bugs/bug-3001-sites-in-another-order.md): with `sites` in another order, sound frames were committed as failed (mended)
- [3002](bugs/bug-3002-buffer-asks-a-removed-keeper.md): a buffer asked a removed keeper for ever (mended)
- [3003](bugs/bug-3003-parted-sites-fail-sound-frames.md): while the sites are apart, sound frames are committed as failed
- [3004](bugs/bug-3004-a-slow-store-fails-sound-frames.md): a slow store gets sound frames committed as failed
- [3005](bugs/bug-3005-two-parities-triple-the-link.md): two parities can take three times the frames' bytes (open)
- [3006](bugs/bug-3006-a-slow-site-holds-up-a-calibration.md): a slow site keeps a run from its calibration
- [3007](bugs/bug-3007-a-metric-names-a-stream.md): the manual said that no metric names a stream
- [3008](bugs/bug-3008-short-listing-as-a-cut-ends.md): as a cut ended, a keeper listed a stream without its saved frames (mended)
- [3021](bugs/bug-3021-a-corrected-end-left-false-losses.md): a corrected end left false losses in a result that stayed whole
- [3022](bugs/bug-3022-a-negated-pattern-took-the-opposite.md): a negated pattern took the streams that it was to leave out
- [3023](bugs/bug-3023-a-tree-lacks-replaced-outputs.md): a recursive copy silently lacked replaced outputs
- [3024](bugs/bug-3024-go-passes-over-the-verdict.md): the Go client passed over what the others point out
- [3025](bugs/bug-3025-python-lists-a-replaced-attempt.md): Python listed a replaced attempt's files
- [3026](bugs/bug-3026-a-replacement-is-replaced.md): a follower kept a replacement that was replaced in turn
- [3027](bugs/bug-3027-a-failed-redo-never-ends.md): if the program failed on a late frame, its pass was never whole
- [3028](bugs/bug-3028-redos-use-up-the-passes.md): the printed redos use up a run's passes
- [3029](bugs/bug-3029-get-local-leaves-out-files.md): `get --local` left out tasks' files
- [3030](bugs/bug-3030-a-tag-hides-a-mistyped-run.md): `--tag` hid a mistyped run
- [3031](bugs/bug-3031-provenance-cuts-a-parameter.md): `provenance` cut a parameter at its first line
- [3032](bugs/bug-3032-a-new-pass-reads-replaced-outputs.md): a new pass is given outputs that have been replaced
- [3033](bugs/bug-3033-a-joined-streams-start.md): Python called a joined stream's start lost
- [3034](bugs/bug-3034-results-that-nobody-counted.md): a stream that stopped early got results that nobody counted
- [3035](bugs/bug-3035-broken-streams-hold-up-a-sound-one.md): broken streams keep a sound one from its results
- [3041](bugs/bug-3041-frames-went-into-a-removed-file.md): frames were saved into a file that had been removed
- [3042](bugs/bug-3042-a-failing-pass-blocked-a-drain.md): one failing pass kept every drain from ending
- [3043](bugs/bug-3043-a-share-kept-out-committed-outputs.md): replaced stores refused the outputs that their predecessors had
- [3044](bugs/bug-3044-purge-takes-twins.md): frames that had gone through a failover came back after a purge (mended)
- [3045](bugs/bug-3045-a-restore-beside-full-stores.md): after a restore beside full stores, no result could be read
- [3061](bugs/bug-3061-late-results-on-slow-machines.md): results are late on machines with little to spare (open)
- [3128](bugs/bug-3128-order-of-bundles-chooses-a-content.md): the order of its files chose which of two contents a restore sent first
- [3141](bugs/bug-3141-restarts-kept-the-scrubber-in-one-place.md): restarts kept the scrubber in one place
- [3142](bugs/bug-3142-a-listing-vouched-for-a-copy.md): an index vouched for a copy that nobody had read
- [3145](bugs/bug-3145-held-frames-stay-exposed.md): held frames stay exposed on a busy site (open in part)
- [3221](bugs/bug-3221-restart-undoes-an-apply.md): a restart undid a later `cluster apply` (mended)
- [3222](bugs/bug-3222-overruled-file-comes-back.md): a new disk revived an overruled file (mended)
- [3223](bugs/bug-3223-a-new-store-excused-repair.md): a store that had never run stopped its site's repair
- [3224](bugs/bug-3224-upgrade-refuses-every-deletion.md): after the upgrade, a file with `archive` and `retention` had every deletion refused (mended)
- [3225](bugs/bug-3225-file-that-is-put-back.md): a file that was put back was ignored in silence (mended)
- [3226](bugs/bug-3226-standby-stays-closed.md): an interrupted removal left a standby closed (mended)
- [3227](bugs/bug-3227-working-program-stops-every-node.md): a program that had worked kept every node from starting (mended)
- [3228](bugs/bug-3228-only-one-site-was-checked.md): only the second site's stores had to show where they stood
- [3229](bugs/bug-3229-map-from-before-a-wipe.md): a half-emptied keeper gave a wiped cluster the old map (mended)
- [3230](bugs/bug-3230-deletion-takes-unarchived-outputs.md): a checked deletion purged outputs that were to be archived
- [3231](bugs/bug-3231-salvage-passed-over-an-empty-file.md): beside a lost log, `salvage` passed over an empty data file
- [3241](bugs/bug-3241-a-chosen-seed-is-replaced.md): a shared script's own seed was replaced
- [3242](bugs/bug-3242-setups-with-one-log.md): setups that added to one log failed each other's tasks
- [3243](bugs/bug-3243-a-tasks-output-dir-was-a-link.md): a resident task's `output_dir` was a link
- [3244](bugs/bug-3244-a-programs-own-time-limit-failed-it.md): a program's own time limit failed its task
- [3245](bugs/bug-3245-a-setup-is-called-twice.md): a setup was called twice in one directory
- [3246](bugs/bug-3246-serve-eats-a-list.md): `serve` ate the list that its wrapper was reading
- [3247](bugs/bug-3247-a-program-removed-its-output-directory.md): a program that removed its empty output directory was handed back for ever
- [3248](bugs/bug-3248-shared-memory-is-copied.md): shared memory was copied for every task
- [3249](bugs/bug-3249-outputs-could-not-be-chosen-by-number.md): a pass could no longer choose another's outputs by their numbers
- [3250](bugs/bug-3250-wrappers-shell-stops-every-node.md): a wrapper's command line kept every node from starting (mended)
- [3251](bugs/bug-3251-follow-runs-on-and-sends-nothing.md): `send --follow` ran on while it sent nothing
- [3252](bugs/bug-3252-follow-refuses-sound-names.md): `send --follow` refused names that it had read rightly
- [3254](bugs/bug-3254-a-late-frame-after-a-discard.md): after its calibration was discarded, a late frame got no prompt result
- [3256](bugs/bug-3256-a-noexec-scratch-stopped-sound-programs.md): a noexec scratch stopped programs that ran nothing from it
- [3201](bugs/bug-3201-unread-bundles-stopped-eviction.md): after the upgrade, full stores waited for the tape to stage whole streams
- [3202](bugs/bug-3202-restore-misses-a-joined-bundle.md): a restore misses a forgotten bundle of a stream that joined late
- [3204](bugs/bug-3204-deleted-outputs-were-not-on-tape.md): a deletion purges outputs that are not yet on tape
- [3205](bugs/bug-3205-a-deletion-outruns-a-corrected-end.md): a deletion passes archives that lack a corrected end
- [3206](bugs/bug-3206-later-bytes-are-bundled-unmarked.md): other bytes under an evicted name go into a bundle unmarked
- [3207](bugs/bug-3207-a-deletion-took-a-suspect-passes-outputs.md): a deletion purged the outputs of a pass with suspect failures
- [3062](bugs/bug-3062-extra-copies-outlast-an-outage.md): on thin disks, extra copies can outlast an outage
- [1102](bugs/bug-1102-a-full-disk-under-unsized-uploads.md): uploads of unknown length got 500 when the disk filled
- [1633](bugs/bug-1633-a-silent-parity-protected-nothing.md): frames that a silent parity needed could be evicted
- [2106](bugs/bug-2106-a-tasks-writes-reached-the-next.md): one task's writes reached the next
- [2114](bugs/bug-2114-tasks-wrote-into-the-real-directory.md): the first tasks wrote into the real directory
- [2116](bugs/bug-2116-the-newest-calibration-was-misjudged.md): the newest calibration was misjudged
- [2223](bugs/bug-2223-a-replaced-machine-still-answered.md): the frames of a buffer whose host name had moved were called lost
- [2226](bugs/bug-2226-streams-at-a-cut-off-site.md): at a cut-off site, `run start --streams` exited 0
- [2227](bugs/bug-2227-keepers-forgot-replaced-builds.md): a replaced build won once the keepers had lost their disks
- [2230](bugs/bug-2230-provenance-missed-replaced-files.md): provenance missed a replacement that differed only in its files
- [2231](bugs/bug-2231-verdicts-name-unseen-causes.md): verdicts named causes that they had not seen
- [2234](bugs/bug-2234-green-frames-and-false-forecasts.md): an unreadable frame was green, and a standing debt had a forecast
- [2235](bugs/bug-2235-frames-at-both-sites-called-alone.md): frames at both sites were said to be in one location
- [2236](bugs/bug-2236-full-buffers-and-a-silent-detector.md): with full buffers, the detector was called silent
- [2237](bugs/bug-2237-old-refusals-raise-an-alarm.md): an old run's refusals raised the alarm for throttling
- [2306](bugs/bug-2306-reprocessing-starved-the-calibration.md): reprocessing starved the calibration
- [2307](bugs/bug-2307-restarted-keepers-never-began-a-run.md): restarted keepers never began a calibrated run
- [2308](bugs/bug-2308-each-question-judged-the-whole-run.md): each question judged the whole live run again
- [2309](bugs/bug-2309-a-lost-calibration-stopped-the-run.md): a lost calibration stopped all later prompt results
- [2315](bugs/bug-2315-a-wide-pass-starved-the-others.md): a pass that could not start reserved workers
- [2316](bugs/bug-2316-a-launchers-failure-was-the-programs.md): a mount below `dir` failed every task
- [2318](bugs/bug-2318-only-root-got-an-overlay.md): only root got an overlay
- [2322](bugs/bug-2322-a-child-outlived-its-task.md): work under `timeout` outlived its task
- [2323](bugs/bug-2323-each-file-above-dir-restarted-the-program.md): each file above `dir` restarted the program
- [2328](bugs/bug-2328-a-discard-raced-a-reader.md): a discard raced a new reader
- [2331](bugs/bug-2331-an-unused-mount-stopped-all-results.md): a hung mount that no program used stopped all results
- [2332](bugs/bug-2332-a-replaced-member-woke.md): commits paused when a replaced ledger member's old machine woke
- [2334](bugs/bug-2334-recover-waited-for-a-frozen-keeper.md): `ledger recover` waited for an hour if its keeper froze
- [2502](bugs/bug-2502-a-program-read-other-jobs-keys.md): a sandboxed program read other workers' keys from Slurm (3402 is open)
- [2504](bugs/bug-2504-a-renamed-pass-was-open-to-all.md): a renamed pass was open to every physicist
- [2505](bugs/bug-2505-the-process-scope-read-other-passes.md): the process scope gave a way to read
- [2506](bugs/bug-2506-a-worker-killed-a-stranger.md): a worker killed an unrelated job
- [2507](bugs/bug-2507-redos-escaped-the-quota.md): redos escaped the quota
- [2508](bugs/bug-2508-a-summary-exhausted-a-keeper.md): a run's summary could exhaust a keeper
- [2601](bugs/bug-2601-a-copy-fails-after-a-redo.md): a recursive copy failed even after an incomplete output's redo
- [2604](bugs/bug-2604-a-discarded-pass-stops-a-copy.md): a discarded pass stopped every recursive copy of its run
- [2607](bugs/bug-2607-a-merge-of-a-sample-was-refused.md): a merge of a sample was refused
- [2610](bugs/bug-2610-the-vote-idled-the-last-worker.md): the vote on a build idled the last worker
- [2614](bugs/bug-2614-a-late-end-through-a-proxy.md): an end that a proxy had held up ended a reopened run (ended)
- [2616](bugs/bug-2616-small-faults-of-the-dashboard.md): small faults of the dashboard
- [3101](bugs/bug-3101-a-threads-sender-is-terminated.md): a terminated child dropped the queue of another thread's sender
- [3102](bugs/bug-3102-a-listing-of-no-run.md): a listing of a run that did not exist was an empty 200
- [3104](bugs/bug-3104-setups-wrote-over-each-other.md): setups that ran at the same time wrote over each other (ended)
- [3105](bugs/bug-3105-a-go-program-ate-a-piped-list.md): a Go program ate the list that was piped to its wrapper
- [3121](bugs/bug-3121-a-late-frames-bundle-is-forgotten.md): a restore without a late frame's bundle recorded the frame as lost (ended)
- [3123](bugs/bug-3123-tape-was-only-sampled.md): an eviction read only one bundle of each stream from tape (ended)
- [3124](bugs/bug-3124-a-restore-forgot-a-joined-streams-losses.md): a restore forgot a joined stream's last losses
- [3125](bugs/bug-3125-verify-skipped-a-failures-log.md): `verify` did not read a failed task's log
- [3129](bugs/bug-3129-overlapping-evictions.md): evictions that overlapped each took the whole excess
- [3130](bugs/bug-3130-verify-passed-lost-outputs.md): `verify` passed outputs that an archive had lost
- [3143](bugs/bug-3143-a-new-store-beside-a-silent-site.md): a new store beside a silent site counted before its place was known
- [3144](bugs/bug-3144-records-could-not-tell-of-a-lost-copy.md): the records could not say that a site had lost a frame
- [3161](bugs/bug-3161-forged-purge.md): a keeper's key could have any run purged
- [3162](bugs/bug-3162-forged-eviction.md): a keeper's key could have frames evicted to no archive
- [3163](bugs/bug-3163-joined-streams-after-restarts.md): a joined stream lost its edges in silence, after an old disk or new keepers (ended)
- [3164](bugs/bug-3164-another-foundings-map.md): a keeper spread the map of another cluster with the same name and secrets
- [3165](bugs/bug-3165-a-keepers-key-revokes.md): one keeper's key could revoke every node for good
- [3801](bugs/bug-3801-a-forged-map-stays.md): a keeper's key could forge a map that no other replaced
- [3166](bugs/bug-3166-a-ticket-outlived-its-token.md): a ticket outlived its token
- [3167](bugs/bug-3167-a-twin-away-until-the-purge.md): a frame that two buffers took came back, if its store was away until after the purge (ended)
- [3181](bugs/bug-3181-a-seek-went-unnoticed.md): a seek in the output went unnoticed
- [3184](bugs/bug-3184-a-copy-had-another-time-of-change.md): a copy had another time of change (3403 is open)
- [3185](bugs/bug-3185-an-overlay-lost-a-lasting-write.md): an overlay lost a write that was meant to last
- [3255](bugs/bug-3255-a-corrected-end-widened-a-choice.md): a corrected end widened a pass beyond its chosen frames
- [3302](bugs/bug-3302-a-409-without-a-body.md): the OpenAPI description gave one 409 no body
- [3321](bugs/bug-3321-lost-frames-are-not-relayed.md): a buffer without its disk turned away the frames that it had lost
- [3322](bugs/bug-3322-a-childs-threads-lose-frames.md): a child of `multiprocessing` whose threads sent exited 0 without their frames
- [3323](bugs/bug-3323-a-full-disk-holds-frames.md): a buffer whose disk was full kept frames from its standby
- [3324](bugs/bug-3324-a-flush-waits-for-later-frames.md): Python's and C++'s flush waited for frames that were sent after it began
- [3325](bugs/bug-3325-an-interrupted-send-drops-records.md): an interrupted `send` dropped records that it had read whole
- [3326](bugs/bug-3326-the-readout-stops-after-an-outage.md): after an outage, senders stopped the readout until the whole backlog had gone
- [3327](bugs/bug-3327-gos-send-never-gives-up.md): Go's `Send` waited for ever if its buffer died while its memory was full
- [3341](bugs/bug-3341-a-second-opening-cut-the-output.md): a second opening of standard output lost what came before
- [3342](bugs/bug-3342-a-deletion-could-not-be-repeated.md): with tape, a deletion in its grace could not be repeated
- [3343](bugs/bug-3343-a-repeated-deletion-skipped-the-outputs.md): a repeated deletion did not look for the outputs
- [3344](bugs/bug-3344-a-repeated-deletion-took-late-frames.md): a repeated deletion took late frames without `--force`
- [3345](bugs/bug-3345-a-refused-restore-left-an-open-run.md): a refused restore left an open run
- [3346](bugs/bug-3346-a-program-polled-its-frame.md): a frame in a file could not be polled, and had a time
- [3404](bugs/bug-3404-another-descriptor-had-no-position.md): the output had no position through another descriptor
- [3406](bugs/bug-3406-a-search-stopped-at-a-large-dir.md): a search from above found nothing in a large dir
- [3407](bugs/bug-3407-a-huge-dir-killed-its-program-midway.md): a program with a huge dir was killed midway
- [3421](bugs/bug-3421-keepers-key-removes-outputs.md): a keeper's key can have outputs, results and extra copies removed
- [3461](bugs/bug-3461-a-calibration-at-the-slow-site.md): a calibration that the slow site had made held up the next run
- [3462](bugs/bug-3462-a-lost-first-calibration.md): a run whose first calibration was destroyed got no prompt results
- [3481](bugs/bug-3481-verdicts-under-a-real-cut.md): under a real cut, verdicts called sound machines dead
- [3482](bugs/bug-3482-a-full-buffer-disk-has-room.md): a buffer whose disk was full was said to have room
- [3501](bugs/bug-3501-a-failed-removal-zeroed-a-file.md): a file read as zeros after its removal had failed
- [3502](bugs/bug-3502-a-move-copied-its-target.md): a move into a directory copied all of that
- [3503](bugs/bug-3503-a-large-dir-lost-its-overlay.md): a large dir lost its overlay to a write through $PWD
- [3504](bugs/bug-3504-an-untraced-program-lost-its-overlay.md): an untraced program with a large dir got no result (3405 is open)
- [3505](bugs/bug-3505-a-lock-excluded-nobody.md): a lock on a file of dir excluded nobody
- [3506](bugs/bug-3506-the-output-had-no-position.md): standard output had no position
- [3507](bugs/bug-3507-unread-files-took-no-room.md): unread files seemed to take no room
- [3508](bugs/bug-3508-a-rename-left-the-overlay.md): a file could not be renamed out of the working directory
- [3509](bugs/bug-3509-a-program-was-killed-holding-a-lock.md): a program was killed while it held a real lock
- [3510](bugs/bug-3510-a-search-stopped-at-the-overlay.md): a search that keeps to one filesystem stopped at the overlay
- [3511](bugs/bug-3511-a-listing-had-another-order.md): a copy was listed in another order (ended)
- [3512](bugs/bug-3512-a-socket-in-dir-was-dead.md): a socket in a large dir was dead
- [3531](bugs/bug-3531-a-cut-withdrew-sound-calibrations.md): a cut withdrew calibrations that were in use
- [3532](bugs/bug-3532-a-withdrawal-outlasted-its-cause.md): a withdrawal outlasted its cause
- [3533](bugs/bug-3533-a-doubt-stopped-at-a-rolling-calibration.md): a doubt stopped at a rolling calibration
- [3534](bugs/bug-3534-a-halted-pass-stops-every-copy.md): a halted pass that had lost an output stopped every copy of its run
- [3535](bugs/bug-3535-a-summary-starved-physicists.md): a summary of the cluster file starved physicists' passes
- [3536](bugs/bug-3536-a-corrected-end-widened-an-input.md): a corrected end widened a merge through its input
- [3539](bugs/bug-3539-a-redo-for-each-task.md): one late frame asked for more redos than a run may have
- [3540](bugs/bug-3540-a-slow-calibration-skipped-a-whole-run.md): a slow calibration made a run pass over all of the last run's
- [3561](bugs/bug-3561-a-lost-manifest-denied-its-frames.md): a lost manifest had sound frames recorded as destroyed
- [3562](bugs/bug-3562-twins-were-counted-twice.md): a restore counted a frame's twin as another frame
- [3563](bugs/bug-3563-refused-evictions-took-run-after-run.md): while stores refused an eviction, run after run was marked evicted
- [3563](bugs/bug-3563-refusing-stores-hid-runs.md): while stores refused an eviction, run after run was called evicted
- [3565](bugs/bug-3565-unfreed-room-in-silence.md): a deleted run's room waits for an admin to sign again (a limit)
- [3566](bugs/bug-3566-a-disk-lost-before-the-run.md): a buffer's disk that was replaced before a run gave that run loss records
- [3601](bugs/bug-3601-a-full-standby-does-not-relay.md): a standby whose disk was full no longer relayed a dead buffer's frames
- [3602](bugs/bug-3602-a-sender-made-at-import.md): a child dropped the queue of a sender that it had made at import
- [3603](bugs/bug-3603-full-disks-and-a-silent-detector.md): with full disks, the detector was still called silent
- [3631](bugs/bug-3631-a-cache-in-shared-memory-stayed-empty.md): a cache in shared memory stayed empty
- [3567](bugs/bug-3567-a-damaged-bundle-denied-its-frames.md): a damaged bundle had its sound frames recorded as destroyed
- [3568](bugs/bug-3568-a-disk-lost-before-a-queued-opening.md): bug 3566's false loss records came back if a keeper restarted
- [3604](bugs/bug-3604-half-an-answer-closes-connections.md): half an answer from the name servers closed every connection
- [3605](bugs/bug-3605-a-restart-forgets-the-backlog.md): a restarted buffer forgot that it had an outage's backlog
- [3632](bugs/bug-3632-a-rename-left-a-middling-dir.md): a file could not be renamed out of a dir of 5 MB
- [3633](bugs/bug-3633-a-listing-copied-a-large-file.md): a listing had a large file copied
- [3635](bugs/bug-3635-a-kept-file-stays-missing.md): a file that a task had just kept in a large dir stayed missing
- [3636](bugs/bug-3636-an-interpreter-above-dir-was-missing.md): an interpreter above a large dir was missing
- [3637](bugs/bug-3637-a-second-change-of-view-killed-midway.md): a second change of view killed a program midway
- [3638](bugs/bug-3638-a-seek-killed-a-program-with-a-lock.md): a seek killed a program that held a lock
- [3639](bugs/bug-3639-a-waiting-reader-had-a-file-copied.md): a reader that waited had a large file copied
- [3640](bugs/bug-3640-a-reader-missed-its-own-write.md): a reader of a large file missed its own write
- [3701](bugs/bug-3701-a-run-opened-in-a-cut-was-skipped.md): the calibration of a run that a cut-off site opened was skipped in silence
- [3821](bugs/bug-3821-a-stranger-inherited-a-programs-tag.md): another child of the worker was killed with a program
- [3063](bugs/bug-3063-refusals-on-slow-machines.md): on machines with little to spare, frames are refused needlessly (open)
- [3064](bugs/bug-3064-big-frames-outrun-one-disk.md): the reads before a drop can keep full disks from catching up
- [3301](bugs/bug-3301-others-delay-closes-the-window.md): an unsteady delay that is others' doing closes a site's window
- [3483](bugs/bug-3483-a-declining-standby-takes-no-new-frames.md): a standby that was draining, or had no disk, took none of a dead buffer's new frames
- [3722](bugs/bug-3722-the-scrub-of-s3-checked-only-sizes.md): the scrub of an S3 archive checked only sizes
- [3723](bugs/bug-3723-a-shared-tasks-unclosed-file-was-ok.md): a shared task's unclosed file was committed empty
- [3724](bugs/bug-3724-a-cold-run-could-not-be-deleted.md): a run whose S3 objects were cold could not be deleted
- [3725](bugs/bug-3725-a-shared-task-lost-its-seed.md): a shared task lost a seed that the script chose (ended)
- [3726](bugs/bug-3726-addresses-were-an-output.md): an array of objects had its addresses committed
- [3727](bugs/bug-3727-a-files-name-depended-on-the-convention.md): Go found a pass's file only when started for one frame
- [3728](bugs/bug-3728-a-tool-waited-on-standard-input.md): a tool that read standard input hung its task
- [3881](bugs/bug-3881-addresses-were-sent-as-a-frame.md): Python sent an object array's addresses as a frame
- [3882](bugs/bug-3882-a-text-or-a-mask-chose-other-frames.md): in Python, a text or a boolean mask chose other frames than were meant
- [3861](bugs/bug-3861-a-buffer-counted-a-corrupt-copy.md): a buffer counted on a copy that its store had found corrupt
- [3741](bugs/bug-3741-workers-ran-a-replaced-program.md): under a new authority, workers ran a program that had been replaced
- [3742](bugs/bug-3742-workers-lost-a-moved-keeper.md): running workers never found a site's only keeper after it had moved
- [3743](bugs/bug-3743-saved-frames-were-called-destroyed.md): under a new authority, saved frames were called destroyed
- [3744](bugs/bug-3744-evicted-frames-were-called-destroyed.md): a keeper with an old file called all evicted frames destroyed
- [3781](bugs/bug-3781-first-frames-close-each-others-connections.md): the first frames of many streams closed each other's connections
- [3702](bugs/bug-3702-a-join-called-sound-stores-silent.md): a join said that sound stores did not answer
- [3729](bugs/bug-3729-fsspec-failed-while-a-token-was-rewritten.md): fsspec failed at once while a token's file was being rewritten
- [3730](bugs/bug-3730-an-expired-token-went-on-following.md): an issuer's token went on getting results after it had expired
- [3731](bugs/bug-3731-a-retired-pass-was-not-for-admins-alone.md): a pass that the cluster file no longer named was not for admins alone
- [3883](bugs/bug-3883-the-dashboard-called-any-finished-pass-complete.md): the dashboard said only "complete" of a pass that was incomplete or in doubt
- [3721](bugs/bug-3721-a-sender-never-heard-of-a-revocation.md): a sender whose token the keepers refused never heard of a revocation
- [3922](bugs/bug-3922-overdraft-out-of-order.md): frames with a short wait overtook those with a long one
- [3923](bugs/bug-3923-strangers-keep-the-turns.md): strangers could keep all of a lobby's turns at parsing
- [3703](bugs/bug-3703-a-full-site-loses-a-failures-log.md): a failure at a full site is committed without its log (ended)
- [3103](bugs/bug-3103-a-quick-worker-makes-most-results.md): one worker's key can make up most of a pass's results (open)
- [3862](bugs/bug-3862-a-pin-leaves-too-late.md): a pinned frame left a crowded buffer too late for its deadline
- [3921](bugs/bug-3921-changed-messages-kept-their-version.md): changed messages kept their version
- [3745](bugs/bug-3745-a-survivor-lost-its-map.md): a survivor's disk was given another cluster's map
- [3746](bugs/bug-3746-the-runbook-let-the-only-copy-go.md): the runbook let a disk with the only copies go
- [3748](bugs/bug-3748-a-cut-off-keeper-showed-an-old-map.md): `cluster show` exited 0 with an old map
- [3749](bugs/bug-3749-delete-gave-a-wrong-time.md): `run delete` gave a wrong time for the grace
- [1364, 1366](bugs/bug-1364-a-dead-buffer-keeps-gaps-open.md): a dead buffer keeps gaps `unknown`, and turns a denial into a 503 (1366 is a limit)
- [3126](bugs/bug-3126-a-round-trip-of-seconds.md): a path with a round trip of seconds carries nothing (open)
- [3127](bugs/bug-3127-a-slow-start-with-many-streams.md): a keeper would start slowly with 2,400 streams and a year of runs (open)
- [4081](bugs/bug-4081-a-wide-pass-waits-for-the-live-run.md): a wide later pass waits for the live run's end beside an idle worker
- [3901](bugs/bug-3901-advice-that-could-not-help.md): advice that could not help
- [2615](bugs/bug-2615-one-store-cannot-hold-a-frame.md): with two stores at each site, a dark site and one dead store have frames refused (ended)
- [4001](bugs/bug-4001-an-eviction-stopped-a-rebuild.md): a lost frame was never rebuilt if another of its group was evicted
- [4002](bugs/bug-4002-a-corrupt-copy-still-counted.md): a buffer still counted on some copies that their store had found corrupt
- [4003](bugs/bug-4003-rot-under-a-stored-checksum.md): the scrub passes an archived file that rots under its stored checksum (ended)
- [3961](bugs/bug-3961-a-pipe-cut-a-read-short.md): after one chance failure, a program read only the start of each frame
- [3962](bugs/bug-3962-shared-tasks-drew-the-same-numbers.md): with a seed from the clock, all shared tasks drew the same numbers
- [3747](bugs/bug-3747-a-revoked-buffer-took-its-stream.md): a buffer that was revoked while it was down took its whole stream
- [3982](bugs/bug-3982-an-upgrade-left-a-revocation-unsigned.md): after the upgrade, a revoked token worked again
- [3941](bugs/bug-3941-a-cure-for-a-task-beyond-the-end.md): a shortened run left the next run incomplete, with a cure that was refused
- [3942](bugs/bug-3942-a-redo-for-each-frame.md): after a second late frame, each result of the next run asked for a pass of its own
- [3943](bugs/bug-3943-get-stops-at-an-output-that-was-just-lost.md): `get --dir` stopped at an output that was lost after it had begun
- [3944](bugs/bug-3944-frames-beyond-the-end-are-late.md): frames beyond a run's end raised "Results are late" for good
- [3981](bugs/bug-3981-an-opening-under-an-old-map.md): a run that was opened under an old map had old parameters and a silent gap
- [4101](bugs/bug-4101-a-revoked-keeper-reassures-a-revoked-buffer.md): a revoked keeper made a revoked buffer believe in its certificate
- [4061](bugs/bug-4061-a-restart-lets-senders-forget.md): after a buffer's restart, senders forgot frames that slow sites were still taking
- [4062](bugs/bug-4062-a-backfill-that-began-in-a-sag.md): a backfill that began in a sag keeps the link from live frames (open)
- [3963](bugs/bug-3963-a-directory-changed-under-tar.md): a directory changed while `tar` only read it
- [3964](bugs/bug-3964-asking-for-a-position-failed-frames.md): a program that kept asking for its position had sound frames failed
- [3965](bugs/bug-3965-a-hung-neighbour-stopped-programs.md): one node's hung directory stopped every program on its machine
- [3966](bugs/bug-3966-a-hard-link-keeps-the-old-bytes.md): two names of one file in `dir` came apart at a write (ended)
- [3967](bugs/bug-3967-a-renamed-directory-was-stale.md): a directory was a "stale file handle" once it had been renamed in the real `dir`
- [4041](bugs/bug-4041-a-pipe-was-kept-for-good.md): a program that had failed once by chance could fail for good
- [4042](bugs/bug-4042-an-unjoined-child-lost-its-file.md): a resident or shared task lost the file of a child that it had not joined
- [3983](bugs/bug-3983-a-restore-missed-the-maps-stores.md): under a new authority, a restore did not ask the stores that a map had added
- [3984](bugs/bug-3984-wait-vouched-for-results-in-no-backup.md): `wait` called a pass complete whose results no backup had
- [4021](bugs/bug-4021-a-wrong-clock-passed-for-a-revocation.md): one site's wrong clock put the other site's keepers out of service
- [4022](bugs/bug-4022-a-waiting-store-missed-a-later-map.md): a waiting store never heard of the `site_networks` that it asked for
- [4023](bugs/bug-4023-a-store-ignored-its-edited-networks.md): a store ignored the `site_networks` of its edited file
- [3985](bugs/bug-3985-an-opening-just-before-an-edited-file.md): a run that was opened while the cluster started with an edited file took the old one
- [3986](bugs/bug-3986-own-parameters-stalled-a-run.md): a run with parameters of its own stalled because the default had changed
- [3988](bugs/bug-3988-a-sampled-pass-asked-for-a-redo-a-frame.md): a pass over every second frame asked for a redo for each
- [3947](bugs/bug-3947-a-cure-that-cannot-finish.md): a printed cure could not finish if the calibration's run was in its grace, or its prompt pass was stopped
- [3945](bugs/bug-3945-a-run-in-its-grace-was-not-repaired.md): an evicted run in its grace was not repaired
- [3946](bugs/bug-3946-a-purge-ignored-the-scrub.md): a purge removed the last copies of a run whose bundles the scrub had found gone
- [4121](bugs/bug-4121-one-owners-pass-paused-all.md): one owner's stalled pass slowed every other later pass
- [4122](bugs/bug-4122-a-deletion-restored-in-three-turns.md): a deletion had cold objects restored in three turns
- [4123](bugs/bug-4123-verify-did-not-wait-for-outputs.md): `verify` called outputs that were being restored a difference
- [4124](bugs/bug-4124-a-ledger-lost-in-the-upgrade.md): a ledger that is lost in the upgrade from f8cda1f needs `--accept-loss` (ended)
- [4125](bugs/bug-4125-a-first-start-without-a-sites-only-store.md): a new cluster gives no results while a site's only store is down (ended)
- [4126](bugs/bug-4126-a-new-cluster-speaks-of-a-wipe.md): a new cluster warns for a second of disks from before a wipe (ended)
- [4127](bugs/bug-4127-a-cpp-sender-ends-after-a-lookup.md): the C++ sender's destructor waits for a silent name server (ended)
- [3990](bugs/bug-3990-a-stopped-graces-cure-is-refused.md): the printed cure for a stopped grace could be refused
- [3989](bugs/bug-3989-a-draft-gave-a-run-false-losses.md): one keeper's draft file gave a run loss records for a stream that the cluster never had
- [3968](bugs/bug-3968-a-bad-frame-unlearned-the-pipe.md): after one bad frame, a program that needs a pipe got a file for good
- [3969](bugs/bug-3969-a-modules-seed-was-lost.md): shared tasks lost a seed that an imported module had named
- [3970](bugs/bug-3970-a-listing-grew-without-end.md): a listing of a copy was fed the files that its loop made
- [3971](bugs/bug-3971-a-directory-renamed-back-was-stale.md): a directory was stale once it had been renamed back
- [3972](bugs/bug-3972-a-swapped-directory.md): a task whose directory was renamed under it read nothing, or two versions (ended)
- [3973](bugs/bug-3973-a-pipe-told-its-own-size.md): a piped frame told a program that 64 KiB were available
- [3974](bugs/bug-3974-a-twin-had-a-link-too-many.md): after `sed -i` on one name of a file, the other had a link too many
- [4161](bugs/bug-4161-a-restore-locks-new-keepers-out.md): a restore locks out keepers that have new names (ended)
- [4162](bugs/bug-4162-one-chance-failure-kept-the-pipe.md): after one chance failure a program kept a pipe, which misled it (ended)
- [4163](bugs/bug-4163-a-task-that-tidied-up-never-ended.md): a task that removed its own job directory was repeated without end
- [4164](bugs/bug-4164-a-keeper-crashed-as-its-archive-went.md): a keeper crashed if the map lost its `archive` during a deletion's check
- [4166](bugs/bug-4166-a-tidied-tmpdir-hid-a-swap.md): a task that removed any directory was no longer guarded against a swap
- [4167](bugs/bug-4167-a-task-that-renames-its-directory.md): a task that renames the real directory in which it works then finds it empty (ended)
- [5006](bugs/bug-5006-the-drills-detector-used-a-closing-connection.md): the drill's detector sent a frame on a closing connection
- [6060](bugs/bug-6060-clients-send-tokens-to-a-revoked-keeper.md): clients sent tokens to a revoked keeper
- [6920](bugs/bug-6920-a-keepers-key-erases-results.md): a keeper's key can erase results from the ledger (open)
- [7040](bugs/bug-7040-discards-outrun-a-quota.md): an owner who discards can fill the stores, whatever the quota
- [7041](bugs/bug-7041-an-owner-takes-more-than-half.md): one owner's passes take more than half of the room for outputs (open)
- [6205](bugs/bug-6205-one-computer-with-many-addresses.md): one computer with many addresses is founded
- [6220](bugs/bug-6220-up-releases-an-old-program.md): `up -- PROGRAM` releases an old program without its optional files
- [6222](bugs/bug-6222-process-substitution.md): a shell can still hide a failure of which the program is never told
- [6224](bugs/bug-6224-a-failed-seek-goes-unnoticed.md): some failed seeks in standard output go unnoticed
- [6300](bugs/bug-6300-a-far-readout.md): a far readout has frames refused (open)
- [6830](bugs/bug-6830-frames-at-the-end-of-a-cut.md): frames that closed as a cut ended waited behind its debt
- [6831](bugs/bug-6831-a-sound-worker-is-called-slow.md): beside full stores, a sound worker was called slow
- [6301](bugs/bug-6301-a-thread-passed-for-a-process.md): a Go program's thread passed for a process that its task had left
- [6480](bugs/bug-6480-many-passes-hid-their-lack-of-room.md): an owner's many passes did not say that they had no room
- [6380](bugs/bug-6380-a-stage-that-is-read-back.md): a failed stage in a pipeline that is read back (open in part)
- [6502](bugs/bug-6502-a-foreign-proc-hides-a-job.md): another namespace's /proc hides a job from the worker
- [6520](bugs/bug-6520-a-quota-fails-every-repeat.md): a quota failed every repeat of an upload
- [6521](bugs/bug-6521-a-frame-took-its-programs-room.md): a huge frame took the scratch room that its program wanted
- [6580 and 6582](bugs/bug-6580-backfill-stays.md): backfill stayed at slow stores, and the tail of live transit
- [6581](bugs/bug-6581-crawling-disks-seem-a-short-uplink.md): crawling disks were taken for a short uplink
- [6820](bugs/bug-6820-frames-that-come-after-all-leave-no-event.md): frames that came after all left no event
- [6940](bugs/bug-6940-an-unsigned-checksum.md): a bucket with Object Lock at Amazon still got nothing, and what else a reading of the archive's protocols found
- [7020](bugs/bug-7020-a-cure-that-repeats.md): under a cancelled pass, a rolling calibration's cure repeats for ever (open)
- [6810](bugs/bug-6810-a-loss-record-overtook-the-question.md): a loss record overtook the question about it
- [6980](bugs/bug-6980-a-restore-into-new-members.md): the ledger could not be restored into mostly new members
- [7080](the-long-tail.md#slow-stores-do-without-the-rule-bug-7080): a wider bound on a store's wants made slow stores' results later
- [7081](bugs/bug-7081-a-jam-earned-more-connections.md): a jam's round trip earned its copies more connections
