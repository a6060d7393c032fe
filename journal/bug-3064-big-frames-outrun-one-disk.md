# Bug 3064: the reads before a drop can keep full disks from catching up (open)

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

**Not tried.** Drops could wait until the site has no debt, unless its stores are short of room. The reads before a drop and the scrubber's could also stop while frames are late, where today each store goes on with one of them.
[Bug 3062](bug-3062-extra-copies-outlast-an-outage.md) may have the same cause.

**Test.** The scenario is unchanged. `scripts/drills big-frames` expects it to break promise 6, and fails if it breaks any other.
