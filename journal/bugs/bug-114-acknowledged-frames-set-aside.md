# Bug 114: a buffer set aside frames that it had acknowledged (open in part)

This has ended, and its scripts are gone: [an operator now founds a cluster](../an-operator-founds.md).

[The founding](../founding.md) has since replaced what this entry describes, and its scripts.

**How it showed.** An independent review found it. Every disk but one buffer's was emptied under the same name. That buffer started while no keeper answered, and gave ten frames 201. Then it learned that its disk was old, and set all of it aside.
The ten read `never_received`.

**Cause.** A buffer must take frames without a keeper, and setting aside knew only whole disks.

**Fix.** A buffer knows which frames it had when it started, or when a keeper last vouched for its incarnation. It keeps that list in a note until a keeper vouches, so that it outlives a restart, and writes it before the disk is set aside.
The emptied buffer then moves every other frame back, one at a time, and passes it on. That goes on after a crash, and new frames do not wait for it.

We reasoned about two simpler rules. To answer nothing until a keeper is heard would stop saving whenever keepers are down. To carry over every frame that is not yet saved would put an old run's last frames into today's run of that number.

**Tests.** `TestFramesTakenOnADiskFromBeforeAWipeAreKept`, and `TestOnlyTodaysFramesAreCarriedOver`.

**Review.** An independent review found that a disk which opened too slowly for the buffer's start had no list, so the frames of its first two seconds were still set aside. The list is now made before the first frame is written.
`TestFramesOnAnOldDiskThatOpenedLateAreCarriedOver` shows it. A crash at each step of the move, and a run that has an old run's number, were read and held.

**Cost.** Two small synced writes at each start of a buffer. While a directory is set aside, the buffer opens it once at each start.

**Stores that were missed too.** With no keeper to ask, they took today's frames from the missed buffer. It then freed them, and they were set aside at those stores.
A buffer now asks for the frames that it has taken since its start under no incarnation, until a keeper vouches for its disk. So today's stores take them too. A store that is asked so notes the frame's run and origin on its disks before it answers, and forgets that when a keeper vouches for them.
If the disk is set aside instead, the copies with those origins are carried over. That also covers an emptied buffer beside old stores.
`TestFramesThatStoresFromBeforeAWipeTookAreKept` failed before, and the review's script now holds. It costs a store a synced note for each buffer that no keeper has vouched for, and it opens what is set aside once at each start.

**Still open.** Both of these need a wipe that kept the cluster's name.

- A buffer that ran, cut off, through the whole wipe, and restarts before it hears a keeper, sets aside what it took before that restart. `scripts/known-bugs 114` shows it.
- If no keeper vouched for a buffer in its last life before the wipe, the frames of that life pass for today's, at the buffer and at any missed store that no keeper had vouched for since it took them.

**Why they have no mend.** A buffer hears its last keeper, takes a frame, and is stopped. The others are emptied either just before that frame or just after it. In the first history the frame is today's, and in the second it is the old run's last.
The buffer was told of neither, and the others have forgotten everything, so every disk is the same in both. A rule that carries the frame over puts an old frame into today's run in the second, and one that does not sets today's aside in the first.
The buffer cannot refuse the frame, since saving needs no keeper (P22). Of the two errors we chose the one that keeps the bytes apart, with a warning, wherever the life had been vouched for.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.

## Why a site that ran on through a wipe has no mend

Take a site that is cut off, with a reader who reaches only that site. In one history the other locations are merely out of reach, and in the other they have been emptied under the same name. No packet has crossed the cut in either, so the site and the reader have seen exactly the same.
In the first the site must serve its frames, so it serves them in the second. The reader is told when it can reach the other site, and a new name keeps the two apart for good.
