# Bug 3064: the reads before a drop can keep full disks from catching up

**Who found it.** big-frames.yaml, in two whole runs of CI.

**How it showed.** Both times the overload outlasted the cut, and catching up took over 70 s where the link allows 27. The second time, 3 of 270 frames were refused.

**Cause.** It is most likely the mend of bug 3142. Before a store drops an extra copy, a store at each site reads its own from the device. Those reads come just while the sites catch up.
All the drill's nodes share one disk, which it fills even without them. In the second failure that disk's reads rose to 1.1 GB/s, and its writes then fell to 480 MB/s, where the drill needs 600.

These were played once each, in turn, on an idle machine.

| Build | Verdict | Catch-up |
|---|---|---|
| 269bc17d | Failed | 73 s |
| cc2766bd | Passed | 45 s |
| 269bc17d without those reads | Passed | 54 s |

**Why the reads stay.** Without them a store can drop the last sound copy of a frame, which is worse.

**A second cause.** The scrubber did not take its turn at the disk at all, and the drill's rereads everything in 30 s.

**Mend.** Both kinds of read now follow one rule, in `internal/store/check.go`. They have a quarter of a disk's time beside other work, and 1/64 while work is late and that disk has writes waiting.
Lateness alone would not do, since a short link could then hold the scrubber back for weeks. The drops of a draining or nearly full store keep the quarter.
A witness may now take long, so the site's own is asked once more before the drop.

**Trials,** one play each, on a machine that had other work. All three passed, so the drill itself was not seen to fail without the mend.

| Build | Catch-up |
|---|---|
| Before | 53 s |
| This mend alone, beside a load of over 100 on 32 cores | 66 s |
| With the mends of bug 3062 too | 40 s |

**Cost.** Extra copies go later while disks are behind, and a drop has one more call.

**Test.** `TestChecksLeaveTheDiskToWorkThatIsLate` fails without the mend. The drill has since passed with no excuse at the end of a whole run of CI, where it had failed. That is one play: no frame was refused, and the catch-up took 61.5 s. `scripts/drills` no longer excuses it.
