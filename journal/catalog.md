# The catalog: keepers listen, and doubt what they hear

**Problem.** A site must list every gap while cut off, after all its keepers' disks are emptied, and for 1.7 billion frames.

| Option | |
|---|---|
| A row for each frame, in the ledger or a database | Saving would wait for it, or it would disagree with the disks. 1.3 M etcd keys took 853 MiB |
| A log of events from each store | Small messages, but a keeper that misses one needs a snapshot too: two mechanisms |
| **Each node publishes whole entries that changed** | One mechanism. An entry is one stream of one run, a few dozen ranges |

These were weighed on paper; only the last was built.

**Ranges or bitmaps** is really a question about placement. Frames dealt to stores one by one would make each store's set a bitmap: 17 MB a
run and site, 7 GB a year in every keeper. With 128 successive frames sharing a home, a run is 68,000 ranges of 8 bytes a site; with 1,024, which it later became, 8,600. So placement is in
spans, and the set is a sorted slice that nobody mutates, and no library was needed.

**Saved must survive its evidence.** "Both inventories list it" stops being true when a site is destroyed, and *saved* may not be withdrawn. So
beside what it holds, a node publishes a record that only grows. Keepers write it to three stores, and show *saved* only when they hear it back.
That costs about a tenth of a second, and has a second use: the site's keepers hear it at the same moment, so a client that asks two in turn does not see time run backwards. ([That was wrong](keepers-agree.md) for slow stores.)

**Inventories are not a snapshot.** A frame that moves from buffer to store between two polls is nowhere, and one that lands at Corbel just after
Ridgeway burned down is at both sites. So both conclusions are first only *doubts*, and become records if they still stand in answers to questions
*sent after* the doubt arose. That needs no clock but the keeper's own, and is why the feed is a long poll and not a stream: an answer has a question.

**What inventories cannot see** is other bytes under the same name, since they list numbers and not checksums. A digest in each entry would not
help, because the two sites split a stream over their stores differently. Instead, when a stream has been still for two seconds, its holders compare
digests of the frames that they share. In a running stream a conflict therefore shows only if both copies meet in one store, and otherwise at the run's end.

**A keeper that may lack the records.** With three or more of its stores silent, a new keeper used to go by the other site's records. If that site had just been emptied, it withdrew *saved*
(`TestANewKeeperWhoseRecordsAreOnSilentStoresWithdrawsNothing`: 20 frames of 20). Nothing tells an emptied site from one that never knew, so these were weighed on paper:

| Option | |
|---|---|
| Answer nothing until the stores return | Three dead machines and a restart stop a site's repair and processing too, though the other site has every record |
| Keep records on a majority of stores | Many times the writes, and it only moves the limit |
| **Refuse only a run that could withdraw something** | If every frame from before the keeper's start reads saved or lost, no record can be missing. It costs a 503 for a run with older `held` frames, until `store_grace` |

**The buffers must know what is saved.** On the testbed, an emptied Ridgeway called one saved frame `unknown` while Corbel was cut off (F6 in [the independent check](verification.md#findings)).
The record shows why. The buffer had let the frame go just before a power cut, and kept *saved* only in memory. When it started, it asked the keepers once, half a second before they
concluded that the frame was saved, and nobody told it afterwards. Our first guess was a missing fsync. That would have mended this frame and no other: a buffer never learnt of any held frame that backfill had saved.
In the model (`TestAnEmptiedSiteLearnsWhatIsSavedFromTheBuffers`) the power cut withdraws 1 frame, and a cut of 45 s withdraws 21 of a stream's 50.

| Option | |
|---|---|
| 503 until the other site is heard | A restarted keeper cannot tell empty disks from frames that are held at the dark site, so a cut-off site would stop answering |
| An old `as_of`, and no more | Honest, but *saved* is withdrawn all the same |
| Show *saved* only once two locations have the record | A round trip of the WAN for every frame |
| **Keepers tell a buffer whatever it does not list as saved** | The same *should have minus has* as for stores. No message while the buffer is the first to know, as it is in normal running. It keeps this in memory, and is told again when it restarts |

For what is left, a buffer that forgets while both sites are away, `as_of` is zero as long as the keeper can find an old frame nowhere and has never heard some store.

**The stores' last word.** In random drill 582 all of Ridgeway's stores were killed as they published a record. Two keepers heard it and one did not, and that one called a saved frame `unknown` for 13 s.
The keeper that had written the record knew better, but wrote nothing while its site had no store. It now writes to the buffer and to the other site's stores instead, which every keeper hears.
The drill's race is a few milliseconds wide, so the test is a story in the simulation, with a keeper isolated at the right time.

**Destroyed, and then saved.** A frame was destroyed with its site before it was saved, sent again, and saved. Much later a new keeper could see neither copy, and the old loss record spoke again
(F10 in [the independent check](verification.md#findings)). Records only grow and have no order, so *saved, then destroyed* and *destroyed, then saved* looked the same, and only a visible copy told them apart.
Refusing to answer while a store is unheard would silence a cut-off site. So the loss of a frame that is already saved now has a reason of its own, and *saved* supersedes the other.

**A slow PUT is not a loss.** halcyon.yaml **failed** at `ef09bfe`: 38 PUTs of one second took about 7 s, just as Corbel came back, and later frames overtook them. After five seconds they were recorded as never received,
and 23 still read so just after their 201. Seven seconds is three lost SYNs, probably in the overloaded rig; we did not trace it. We had known of this and let it be, since the copy supersedes the record. But it rings the alarm for lost data,
so such a frame now gets twenty seconds while its run is open. The price is that a real gap is `unknown` for that much longer.

**A late frame in flight.** The check then found a `destroyed` record dated 23 ms after its frame's 201 (F12). A gap is doubted until everybody has been asked again. If the frame turned up meanwhile, and its buffer was heard
letting it go before any store was heard to have it, the old doubt condemned it at once. A test reproduces that, and the record agrees: the check's frame came six seconds late, and had been `unknown` until then. A frame that turns up now leaves the doubt, and can only begin a new one.

**The rest of that family.** The check had found four of these and the simulation none. Its detector never sent a frame late or twice, inventories took equally long, all three locations seldom restarted together, and it excused
a destroyed site whatever it withdrew. `TestRestarts` has all four the other way. With the fixes for F10 and F12 undone it fails 18 and 8 of 300 schedules. We found three more:

| What happened | How we knew | Fix |
|---|---|---|
| An emptied site's keeper answered once it had *tried* the others, though they were only starting. In F12's record it did so within 0.1 s | 126 of 400 schedules | It gives every source the five seconds that it gave its own stores. A keeper that starts in an outage is that much later |
| One site showed a frame as saved a moment before the other had recorded it, and was emptied as the buffer restarted | The 9 of 600 that were left | The buffer writes down what it announces |
| A destroyed frame was sent again during its doubt, and the buffer was heard first. It was seen already, so F12's fix missed it | Reading, then a unit test | Being newly saved leaves the doubt too |

The buffer writes in the background, and rests four times as long as a write took. Writing first would put a sync before every *saved*, and a mark of its own would change the disk's format; both were weighed on paper.
So a buffer that dies within some tens of milliseconds still forgets, as it does what keepers told it since its last frame. With 1 MB frames the CPU over the floor [went from 1.57 to 1.63](cost-of-a-gigabyte.md#the-first-versions-tables), though the median CPU a gigabyte stayed the same.

**Still open.** A frame that reaches its buffer just after the buffer's last answer can get a loss record all the same, until a keeper hears of the copy. With late frames and late inventories added to 4,200 ordinary schedules,
that happened seven times, up to 3.5 s after the frame came, each time as a cut or a pause began. No such record can hide *saved*. Two of those schedules broke promise 6, in the corner of [a full buffer](full-buffers.md).
Four more failed because the model keeps a destroyed frame's pin or rot when it is sent again, so that mix is not among the tests.

**A buffer that wakes.** Random drill 745 paused a buffer across the end of a run. The five seconds ran out while it slept, so its first answer condemned the frames that were still waiting in its sockets, and three read `lost` just after their 201.
Patience is for the frame to arrive, and time in which the buffer cannot take it should not count. Starting the doubt again would have cost twenty seconds after every outage. The buffer must now just have been answering for five.
