# Bug 114: a buffer set aside frames that it had acknowledged

**How it showed.** Every disk but one buffer's was emptied under the same name. That buffer started while no keeper answered, and gave ten frames 201. Then it learned that its disk was old, and set all of it aside.
The ten read `never_received`.

**Cause.** A buffer must take frames without a keeper, and setting aside knew only whole disks.

**Fix.** A buffer knows which frames it had when it started, or when a keeper last vouched for its incarnation. It keeps that list in a note until a keeper vouches, so that it outlives a restart, and writes it before the disk is set aside.
The emptied buffer then moves every other frame back, one at a time, and passes it on. That goes on after a crash, and new frames do not wait for it.

We reasoned about two simpler rules. To answer nothing until a keeper is heard would stop saving whenever keepers are down. To carry over every frame that is not yet saved would put an old run's last frames into today's run of that number.

**Tests.** `TestFramesTakenOnADiskFromBeforeAWipeAreKept`, and `TestOnlyTodaysFramesAreCarriedOver`.

**Review.** An independent review found that a disk which opened too slowly for the buffer's start had no list, so the frames of its first two seconds were still set aside. The list is now made before the first frame is written.
`TestFramesOnAnOldDiskThatOpenedLateAreCarriedOver` shows it. A crash at each step of the move, and a run that has an old run's number, were read and held.

**Cost.** Two small synced writes at each start of a buffer. While a directory is set aside, the buffer opens it once at each start.

**Still open.** All of these need a wipe that kept the cluster's name.

- If stores at both sites were missed too, and no keeper answers, they can take today's frames from the missed buffer. It then frees them, and they are set aside at those stores.
- A buffer that ran, cut off, through the whole wipe, and restarts before it hears a keeper, sets aside what it took before that restart.
- If no keeper vouched for the buffer in its last life before the wipe, the frames that it kept from that life pass for today's.
