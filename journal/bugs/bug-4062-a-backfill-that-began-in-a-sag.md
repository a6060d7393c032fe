# Bug 4062: a backfill that began in a sag keeps the link from live frames (open)

**Who found it.** The developer who traced [bug 3862](bug-3862-a-pin-leaves-too-late.md).

**How it shows.** In the simulation, with one stream of 50 MB frames, a site's link sags to a tenth for 35 s. Afterwards a live frame takes up to 19 s to reach that site. After a cut of the same length it takes 8 s.

**Cause.** The site first measures its connections to the other site during the sag, and takes them for slow. So each owed copy wants little of the window, and many are let in. In the trace they had about 300 connections.
Those share the link evenly, so none is ever seen to be quicker. A live copy has at most twelve, so its buffer passes for a slow source, and wants little too.

**What was tried.** An owed copy on slow connections was made to want 0.48 s of what they carry, in place of 0.2 s. The live frame then took 17 s, and `TestBackfillFillsTheLinkAndLiveFramesDoNotWaitForIt` failed, with 94% of a link in use.
Taking the other site's connections to be as quick as the readout's, if the routes are alike, took it from 24 s to 19 s in one pair of plays, and was not kept either.
A mend must tell a slow connection from a crowded one, as by holding backfill back for a moment. That was not built.

**Test.** `TestABackfillThatBeganInASagYieldsToLiveFrames` is expected to fail.
