# Reading the shells

The simulation runs the decisions but not the I/O around them, and the drill's detector never waits, repeats a frame or speaks HTTP/2.
The Go client hides more, since it retries. So the shells were read by someone who had not written them, and each suspicion became a
test over plain HTTPS (`lab/e2e/surface_test.go`).

| Bug | Shown by | Now |
|---|---|---|
| Uploads that waited for room filled their HTTP/2 connection's window, so those with room got no bytes | 21 of 24 frames refused or broken off, with both sites up | HTTP/1.1 for every client that offers it. One that offers only HTTP/2 can still do this to itself |
| Room that a broken upload gave back woke nobody | A frame waited a minute beside an empty buffer, and was refused | Any freed room wakes them |
| A repeat got 200 and was thrown away when its copies were destroyed, if a silent site held up the loss record | Reading | A repeat that no keeper vouches for is kept anew |
| A buffer forgot checksums 2 s after a run settled, and with no keeper then took other bytes under a saved name | Reading | It keeps its latest two runs' |
| A GET could be told 404 or 503 of a frame that had its 201 and was on its way | Ten 503s in a row | It waits: 0.4 s for news, 3 s for a copy. A true 404 is that much slower, but for `local=true` |
| One keeper said `saved`, and another of its site `unknown` 5.5 s later | Random scenarios 49 and 52 | See below |

**The keepers that differed.** The first guess was a keeper stalled on its disk, but all three answered within milliseconds. In both
records a store of the *other* site had just restarted. A keeper took a restarted source's record as shown, each caught it at another
moment, and their own stores, which would have evened that out, were stalled. Now only a keeper's first contact counts. That leaves one
case: a keeper that has itself just started may be ahead of its peers for as long as its site's syncs stall.

**Nothing was wrong** with frame 2^32-2 in a run of that length, empty frames and outputs, a frame after its run settled, each role
emptied and restarted, or a buffer on a full disk (1,469 refusals in a row, each on record, also across a restart).

**Tests that had been changed after failing** were compared with their originals. Three had become looser and were tightened: the audit gave
catalogs a second chance after a lost output, the check of skew no longer looked at frames, and a custody story waited twice as long as its rule.
The judge also let a machine that never returns excuse the loss of frames that closed after its death.

**Left open.** If a store's
copy rots before its extra copy is made, the buffer does not send it to that site again until the other site has it.

## A second reading of changed tests

Each of these had been changed by its author after it failed. A second reader held each against the promise.

| Change | Verdict |
|---|---|
| Simulation, seed 710: a new keeper may withdraw `saved` | **The checker was right**, and the exception is gone. The keeper took the other site's empty disks for its records. It now answers 503 until one of its own stores does. The price is that it says nothing meanwhile; `TestRenewingRestartingAndRebuilding` relied on that answer, and now has a draining store up |
| Seed 164: a buffer lets go of a last copy | Right, but too wide: any damage to several disks would do. The frame must now be unpinned, and have been on two machines of the damaged site |
| Seed 324: a late frame has a loss record | Right, but it had no end. The record must now show within a second of the frame being taken, and no catalog may list a frame as both lost and saved |
| Seed 445: a buffer's own disk is full | As strict as before, when it was excused from the next sweep on. It is a real limit on promise 6, and documented |
| The rotten first copy's schedule | Sound: with the fix taken out it fails (114 s against a limit of 60), and with it the worst wait is 12 s |
| A deleted run of 8 MB, not 200 kB | Sound, since nothing promises erasure. But the manual said that all the room comes back, and is corrected |
| `lost_at` after the keepers are emptied | Looser: a stamp of zero passed. It must now lie between the run's end and the emptying |
| `status`, eventually | Sound. Health is sampled once a second, and one answer must still say it all |
| 130 s for an unfinished handshake | Sound. It is no fault test, and the 2 minutes have [their reason](handshake-storm.md) |
| 201 for a repeat after its site was destroyed | Sound. Only for a frame that was never saved before, and survives |
| `TestRenewingRestartingAndRebuilding` starts a draining store with the keepers (ed9dd9f) | **Looser.** The assertions are the same, but every keeper and worker of both sites is now restarted before the rebuild is checked. So it no longer shows that they take up the new stores by themselves, as the manual's "in any order" says, and nothing in it asks for the new 503. **Since mended** as the reader proposed: the stores come last, the 503 is checked, and nothing is restarted |
| 409, not 410, for a PUT into a deleted run (d6e6964) | As strict. The contract's 410 means refused before, with a loss record, and there is none. The probe sends the same bytes and a new frame, which would otherwise get 200 and 201 |
| CI keeps the drills' data in memory, and gives each four cores, not three (af75fb0) | **An easier setting**, with the same limits, seeds and checks. Syncs cost almost nothing there, and it was an unplanned stall of the disk that showed the keepers that differed. A pass in memory says nothing of real disks. **Taken back**: CI plays them on the disk. The four cores stay, since a drill uses two and a half |
| The simulation's checker reads results by frame, not by stream (0e77152) | As strict: the same results, in another order |
| Each node of `verification` has its own process session (3165492) | As strict. It keeps a stray SIGHUP from a paused node, and changes no check |
| The audit waits one `scrub_period` after bits flip (adc03da) | **The check was wrong**: it read three rotten frames 37.1 s into a 40 s period. No wrong byte was served, and the other site had them. The record cannot say whether the scrubber would have come in time. The assertions are the same, but **looser than "within `scrub_period`"**: the wait comes on top of recovery and settling, which took 28 s in that run, so a scrubber that took 60 s could pass. To be as strict, read that site's own copies when the period ends |
| `TestRenewingRestartingAndRebuilding`, mended (ed32b22) | What ed9dd9f lost is back: keepers and workers start empty before the stores, nothing is restarted, and the same audits follow. **The new 503 check is weak**: it asks once, as soon as the port opens, when a keeper that is merely catching up says 503 too. The stores follow at once, so no long wait for them is tried. The simulation's seed 710 is what guards the rule. This verdict and the last are from reading, with nothing run |
| The rig has one snapshot file system for each role and location (4143bb7) | Sound. Scenarios, limits and checkers are the same. It removes a fault that no scenario asks for, a ledger member's rollback stalling a site's stores; `slow_disk` scripts that one |
| The audit reads outputs with `local=true` (d8e1d91) | Stricter. It asks again only until `settle` is over, and only while the other site serves the output |
| The simulation does not check a catalog that its keeper would refuse (3295a84) | Right, since no client sees it. But a keeper that refused for ever would have passed, so in calm that is now a violation (e69b7a0) |
| tenfold.yaml's `settle` went from 90 to 600 s, and its workers from 500 slots to 1,000 (8f2cbe2) | **Looser**, and changed after failed plays: there is longer to settle, the scrubber does a seventh of the work, and there are half the workers. **Taken back.** Its passes say nothing of the earlier setting. At ef09bfe that [passed on separate machines, and could not be played on one](first-version-at-scale.md#ten-times-the-frames) |
| `worker-commits` was rewritten for seals, and no longer wants a second keeper to commit a lease whose first keeper is alive and untold (c37b2fd) | **Stricter** than at cc837b8: every old attack is there, with stolen leases and borrowed seals besides. With the seal's check taken out of the keeper it fails, in 5 cases. The dropped demand was never promised, since a lease only saves effort. `lease-takeover` restarts both keepers, so a worker could in principle return to its own; but with a key for each keeper it failed in 4 runs of 4 |
| `6-refusals` excuses a buffer whose own disk is full (c37b2fd) | Sound. It came with the first act that fills one, and promises.md already made that exception. It holds only for that buffer, and only while the disk is full; the loss record is still demanded. From reading |
| `BenchmarkWholeRun`'s detector puts all that is due at once, and closes a frame every 20 ms, not 25 (d22c925, 4ebf510) | Stricter. Waits still count from when a frame was due, and a late detector no longer spares the keepers. It asserts one result a frame and a repaid debt; waits and memory are only printed. From reading |
| `BenchmarkShare`'s buffer holds 2,700 frames, not 2.5 million (78eb1ba) | **An easier setting**, but the true one: that is a buffer's 90 s at ten times Halcyon's streams, and every PUT must still get 201. What the first run found is not cured: nothing bounds the number of frames in a buffer, and with hundreds of thousands it crawls. From reading |
| At true size, the simulation's inventories beat together (519deef) | **Looser**, and **taken back**. It hid that a keeper may hear of a second copy before the first, and real keepers that lagged then did (859dfe3). The random schedules were not touched. Out of step, the short true-size runs and the stories pass, and five dark minutes at a tenth of the size cost 20 CPU seconds, not 13. Of the long ones, [five have since been played again](../docs/simulation.md) |
| `TestFullBuffersOnShortLinks` allows each stream eight refused frames at any time, not none after eight seconds (fc3b2cf) | **The old rule was wrong, but the new one is looser, and hid a real shortfall.** No sender gets to none, but a plain one refuses 28 frames late where we refuse 61. The new rule was the third tried, and 2 of the next 450 schedules break it. It notices the fix for seed 20814 undone, in only 2 schedules, and misses a change that triples the late refusals. **Tightened**: totals are now bounded too, which caught all five such changes. Butterfly was then [changed](full-buffers.md#what-mended-it): see below |
| `TestTheWorkersOfALostKeeperAreCountedOnce` waits for six seconds of one worker at each keeper, not one look and three seconds (49800cb) | Sound: only what comes before the faults has changed, and it still fails without the roll call. It failed 1 run in 17 on a double count while workers moved at start-up. That brief overcount is real, and no test covers it |
| The simulation's stores publish out of step again (3baab05); the ledger's fault stories demand that no sound data is set aside, and rot a running member too (0156aa4) | Stricter, from reading |
| The same test counts a refusal when its wait is over, and CI now makes the demands that were open (3f5ee68) | **Stricter** than at 551f810. The schedules, the plain sender and the rule of eight frames are the same; the ceiling on late refusals falls from 80 to the plain sender's 31, and 613 and 739 are played. A refusal that has waited counts as later, never earlier. With the wait taken out, it fails: 49 against 28. **But the comparison is no longer like for like**, since only we may wait. Given the same two seconds, the plain sender refuses 4,521 frames, **7 of them late, to our 23** of 4,036. So we refuse fewer in all, and the gap in late ones is not closed. Nor does this test bound the wait: one of 20 s passes |
| `damage_test.go`'s set-up (0156aa4), held against an uncommitted draft and [the promise](../docs/ledger.md#damage) | **Stricter than the draft**, which damaged only a database taken outside a compaction, and did not demand a seal. The seeds are the same, but 3 rounds are played, not 5. With the old check put back, a member crashes and it fails. **It was less strict than the promise**: of seven other planted faults, three passed (the voters left out of the seal, a wrong seal in the middle of a long compaction, a seal with a damaged name). It also asked the code under test which entries count. **Tightened** by the reader, and all three now fail. On two cores with `-race` its two largest tests passed twice. With 24 members on one core, `TestKeysOutOfOrderCrashNoMember` **failed** in its set-up, which allows 5 s for a transaction of 4,096 keys; that is unchanged. The seeds fix the damage but not the file, so a miss would not replay |
| `TestRolledBackLedgerIsRefused` lets the archive take two packs of one number (af76678) | As strict: its assertions are the same, and the panic is lifted only after the rollback, for a keeper that cannot know better. The fault behind the panic was real, and the new test fails if the archive serves the earlier pack. That real stores keep both and serve by checksum is from reading |
| A value that rots under a running member must never be served (6d594e1, 22692cf) | **Stricter.** With the check taken out, the rotten value is served and it fails. The old test lives on with a forged checksum. Only a plain read is tried, not a watch or a transaction's condition. The reader too found that the leader's snapshot was untested, and the same mend catches it |
| The simulation gains `TestRestarts`, and its shells late frames and late inventories (5705e82) | Stricter, from reading. The old seeds draw the same schedules and keep their limits; a frame that is sent again is no longer excused as destroyed. Unlike `TestRandomFaults`, the new test does not check that enough happened |
| `TestUp` keeps its ports while its cluster is stopped (2e1fa40) | As strict, from reading: no assertion has changed |
| `TestVerifyNamesWhatASiteLacks` waits for `gaps`, and `TestGridTools` for two listings, after `verify` | Changed by the reader, and read by another: sound, since neither has had a fault by then, and the drills bound the time to *saved*. Each asked once, just after both sites had served the bytes. The first then failed 3 times in a loop, on frames that were `held` until *saved* was recorded, as promises.md allows. The second failed 1 run in 6, on an output that was committed but not yet listed, which grid-tools.md now says. What they demand is the same, but no longer at once |

**Left open.** Nodes pool an unused connection for five minutes, where servers keep it for two.

## The second version

An independent review read every change to an existing test, checker, judge and generator since 58c55f6. It found three that were looser than before, and made them strict again.
It found a fourth in the new simulation, whose author mended it. What it found in the product is in [operators' mistakes](operators-mistakes.md), but for one thing:
a store did not flag different bytes under one name on two of its disks. Now it does (`TestDifferentBytesOnTwoDisksAreFlagged`, which failed before).

| Change | Verdict |
|---|---|
| Random scenarios gained disk faults | **Looser.** Of seeds 1 to 1,000, 481 had other expectations, and 12 had lost `throttled: false`. A disk fault is now placed only where it changes none, and a fault of one disk among several excuses nothing. All 1,000 keep their earlier faults and expectations, and 364 fail or hang a disk. The price is that a store's only disk never fails while the other site is cut off, unless that time was already excused |
| A process may end while its disks are dead | **Looser.** That excused a panic or a kill for lack of memory too. Only exit status 1 is excused now. Two new stories failed before |
| A spot check that the drill broke off is not recorded | **Slightly looser.** It also dropped a read that had been answered in that instant. Only one with no answer is dropped now |
| The simulation's check of a dropped extra copy | **Looser.** It excused damage of the last 5.5 s, where it had excused only damage after the store was asked. It now times the request again, and is as strict |
| In the simulation, one store's loss may take a relayed frame that was never acknowledged | Sound: nothing is promised before the answer. A frame that was acknowledged, or was on the buffer's disk, is held to the rule as before |
| The simulation's other checkers and stories | As strict, line by line, and the eleven seeds that found bugs are kept. CI plays fewer: 400 random schedules for 2,000, 60 restarts for 300, and Halcyon at a tenth of its streams |
| In the simulation, a pin ends with the release of its frame | Sound: the frame had reached both sites, and a repeat is a new copy with a mark of its own |
| In the simulation, a destroyed frame that turns up at a store may read `lost` for a second more | Stricter than the first simulation, which allowed any time |
| The story of a rotten first copy cuts its site off at 1 s, not at 0 | Sound. The first frame closes later, and the real ledger has always needed every member for its first start |
| What `fail_disk`, `hang_disk` and `slow_cpu` excuse | They bear only on the new faults. A buffer with a dead disk may refuse any frame, so only the end-to-end tests hold it to relaying |
| One store struck twice, or a second one struck late, excuses no loss | Stricter |
| Goodput counted in bytes, over more connections | Sound, from reading: counting segments took a short one for a full one. More connections can only raise the measure |
| The ledger's harness allows an exit | As strict: only once, and for a member that the test has named |
| The test of a damaged database calls `checkDatabase` for its second `unseal` | As strict: the check has moved out of `unseal` |
| Tests open their runs, set `delete_grace` to 1 ms, or set `max_slots` | As strict. They follow the new surface, and no assertion has changed |
| A store's copy is read and compared, where it was verified in place | Stricter |
| Deleting a token's file no longer withdraws it | The behaviour has changed. `TestATokenIsReplacedWithNoRestart` tests its replacement |
| The demo's link may be wider than 80 columns; an alert's test uses the keepers' view of a member | Sound |

The reviewer changed three checks, which want a second reader: the judge's and the generator's above, and `TestDisksFromBeforeAWipeAreSetAside`. That test's keeper now refuses today's ledger while it goes by
an old disk, so the test waits for it to say so, and no longer for it to be ready. Random scenarios 29, 41 and 48 were played once each with the stricter expectations, and passed.
