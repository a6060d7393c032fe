# The failures at their true length

**Problem.** Butterfly had never run for longer than a quarter of an hour, and Halcyon's sag lasts 20 minutes and its outage two hours. Whatever grows with time would not have shown.

We played both on ten small hosts of the testbed, with 240 streams, 90 s buffers, 10 s of work a frame, and a new run every 11 minutes. [The plot](scale/true-length.png) has both.
Both passed later, as the last two sections say. **Neither of these first plays has a verdict,** because each time the testbed lost the host with the detector's record. The figures are the nodes' own metrics.

| | [true-sag.yaml](../scenarios/testbed/true-sag.yaml), at `0b7f00f8` | [true-length.yaml](../scenarios/testbed/true-length.yaml), at `b64de13` |
|---|---|---|
| Frames | 648,000 of 50 kB | 682,560 of 2 kB |
| How far it got | To its end. The host was lost a minute or two later | 46 minutes of the 120 of darkness, when three hosts were lost. Nothing was repaid |
| Frames listed as lost | none | none |
| Results | Both sites' observers saw 648,000 | The oldest frame without one was at most 45 s old |
| Owed to Corbel | 133,681 frames at the peak, and 17,353 when the detector stopped 24 minutes later | 667,237 |
| A keeper's memory | Rises for 20 minutes, and stays at 400 to 440 MB | Rises for 20 minutes, and stays at about 360 MB |
| Descriptors | Level | Level, until a store's doubled in the last three minutes. We do not know why |
| A ledger member's disk | Level at 21 MB | **Grows by about 0.7 MB a minute,** since packs stay in the ledger until both sites have them |

## What they found

- **A sag leaves many short gaps.** The design is to shed a site's frames in long spans. But the newest late frame goes first, so single frames get through among the held ones. One stream had 20 gaps in its first 230 frames,
  and one catalog's changes took 1 MB in the observer's record. Nothing failed by it, but an hour's sag in a run of ten hours has not been tried. It is not mended.
- **The sag's debt was repaid at 0.34 of the data rate,** where a link of 1.5 leaves at most 0.5. We did not measure plain TCP there, so we cannot say how much of the rest went on headers and the sites' own messages.

## What we got wrong

A rehearsal with stores of one core had them 80% busy on 2 kB frames, so the layout gives them two. And we kept every record on its host until the end. A long play should copy its records away as it goes.

## On one machine, at a tenth of the size

We played both again as drills on one machine, at `d03750a`, with 24 streams, two buffers, 300 workers a site and a tenth of the rate. The frames' sizes and all times were as in the files, and a preemption took a fifth of the workers.
Other work kept the machine's load between 200 and 900.

**The sag failed.** Of 64,800 frames none was refused or lost, and each had its result, the latest after an added wait of 14.5 s. But 5,784 had not reached Corbel when the time for settling ran out, and the audit's other complaints concern that unfinished repair.

The scaling is the likely cause. The link was cut to a tenth, 1.8 MB/s, and the sites' own messages were not: the play took 2.53 bytes of WAN for each byte, where the shipped drills take 2.1.
Frames got 0.78 of the link, of which the live ones need 0.67. Two plays of five minutes at that scale, side by side, show that no recent change did this:

| Build | WAN bytes a byte | Frames' share of the link while catching up | Catch-up after a sag of 100 s |
|---|---|---|---|
| `09b0664` | 2.51 | 0.75 | 203 s |
| `d03750a` | 2.51 | 0.78 | 202 s |

So this play says nothing of the sag at its full size, which [passed later](#the-sag-at-its-full-size).

**The outage passed, and that is its first verdict.** Corbel was dark for 7,200 s of 8,160. All 195,840 frames were saved in the end and read back from both sites, none was refused, and each had one result.
The worst added wait was 21.7 s. Over its uncapped link, Corbel had caught up 105 s after its return. The largest keeper took 299 MB, and the largest ledger member 129 MB.
The debt was a tenth of Halcyon's in frames, and far less in bytes. The mends that came after `d03750a`, among them the last of bug 301, were not in this play.

## The outage with 240 streams

**It did not pass, at `8af883bb`.** We played `true-length.yaml` with all 240 streams on five cores of one machine, with its disks in memory. Corbel was dark for 7,200 s of 8,160.

- **The darkness was ridden out.** The largest keeper took 607 MB and 95 descriptors, the largest store 229 MB and 254, and the largest ledger member 194 MB of memory and 94 MB of disk.
- **The debt was not repaid in time.** About sixteen minutes after Corbel's return, 1.56 million of 1,958,400 frames were still held for it, and the ten minutes for settling ran out. The five cores were full, so this shows what a small frame costs, and says nothing of the link.
- **42 frames were lost,** each with `persistConn.readLoop exiting` in the drill's own detector. That is bug 5006, which was mended after this build.
- The audit had not ended when we stopped the play, so there is no verdict on the bytes or on the results.

**What we got wrong.** Five cores can carry the detector, and cannot repay two hours beside it. The next play needs more cores from the moment that the site returns, and a build with the mend of 5006.

## The sag at its full size

**It passed at `63c7942`,** on 18 cores of one machine, with its disks in memory. It had the file's 240 streams, 6,000 workers, 20-minute sag and preemption.
To fit the machine, the detector ran for 30 minutes in three runs, where the file has 45 in four. The time for settling was lengthened beforehand by ten minutes, from the file's five. The audit read back one frame and output in four.

All 432,000 frames were saved, none was refused, and each had one result. The worst added wait was 15.4 s, and the largest keeper took 407 MB.
Corbel caught up in 863 s, where the link allows 746. That was 323 s after the detector stopped, so this play does not show the whole debt repaid under load.

## In the simulation, on stores of the advised size

`-full -long -run Halcyon/sized` has disks of 2.7 times the data rate, machines of 5, links of 1.5, and frames of 50 kB. **Neither play was finished,** for lack of processors.
With six streams, the two dark hours and the first 46 minutes of their repayment broke no promise. With 120 streams, nor did the first ten minutes of the sag.
240 streams cost about 2.4 s of one core for each second, so the sag with its repayment would take two hours, and the outage at least seventeen.
Cut to 12 streams, the whole sag and its repayment passed: none of 31,944 frames was refused, and the fullest buffer was at 32%. The catalog had 2,628 gaps at the peak.
Its link use reads 1.12, so frames this small flatter the link. We suppose that their first bytes, which the simulation does not weigh, are the reason.

The sizing comes from two shorter plays with 50 MB frames, `story=dark,stores=8,outage=400,after=0`. With `disk=2.7,machine=5`, the fullest buffer stays at 29%, and the stores write 2.1 times the rate and move 4.15.
With four fifths of both it reaches 58%, in a straight line, and a third of the results are owed. Our arithmetic had given such a site 35 minutes, and that line gives it 17.

Later the whole sag was played with 50 MB frames, on thinner stores: `story=sag,streams=24,stores=8,outage=1200,after=1400,disk=1.8,machine=3.5`. It took 70 CPU minutes, so 240 streams would take at least twelve hours.
None of 62,880 frames was refused, and the fullest buffer was at 32%. The debt was repaid in 1,318 s, where the link allows 1,163. Link use was 0.96, live transit 2.6 s at p99 while catching up, and the worst added wait 6.8 s.
In the sag Ridgeway's stores wrote 1.57 times the data rate and moved 3.16 times it, and needed no parity. The catalog had 8,048 gaps at the peak.
Two dark hours and their repayment, with six streams of 5 MB on the same stores, were **stopped unfinished** after more than 80 CPU minutes. They had broken no promise, but a play gives its figures only at its end.

## The whole sag, on the testbed

**It passed at c857a431,** on ten hosts with 24 cores, as the file has it. [The report](true-length/true-sag.txt) is of one play. Ridgeway's link had no cap and no delay, and one frame in 1,024 was read back.

All 648,000 frames were saved, none was refused, and each had one result. The added wait was 0.6 s at the median, 1.5 s at p99 and 20.6 s at worst.
Corbel caught up in 1,512 s, where the link allows 1,187, so the repayment ended 72 s after the detector. Keepers' memory rose for 25 minutes and stayed near 540 MB, with a peak of 635. No node had over 358 descriptors.

**Live transit's p99 was 1,145 s.** Over one frame in a hundred that closed during the catch-up reached Corbel only after twenty minutes, though its result was on time. No short play can show that.
We infer that a frame which Corbel skips joins the back of its debt. We did not trace it, and it is listed as 6832. The play was before the mends of 6830 and 6900, which may bear on it.

**The judge ran out of 16 GB.** The observers recorded 2.8 GB of catalogs, because of the many short gaps. It finished in four minutes with `GOMEMLIMIT=14GiB`.

## The two dark hours, on the testbed

**They passed at c857a431,** on ten hosts with 33 cores, as the file has it. [The report](true-length/true-length.txt) is of one play. Every link had 50 ms and 0.1% loss, and none had a cap. One frame in 1,024 was read back.

Corbel was dark for 7,199 s. All 1,958,400 frames were saved in the end, none was refused, and each had one result. Butterfly's own wait was 0.55 s at the median and 3.4 s at worst.
Corbel caught up in 1,029 s, which was 129 s after the detector stopped. That is about 1,700 owed frames a second, and live transit meanwhile had a p99 of 0.7 s.

Ridgeway's keeper had 508 MB after half an hour, and then grew by about 75 MB an hour, so it had not levelled off. The largest keeper peaked at 724 MB. Ridgeway's ledger member grew from 109 to 176 MB of memory. We did not record its disk.
No node had over 291 descriptors, and the late rise of the first play did not come again.
