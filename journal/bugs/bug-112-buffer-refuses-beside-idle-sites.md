# Bug 112: a buffer with a full disk refused frames, and one with a dead disk could not restart

**How it showed.** An independent review filled a buffer's disk, and 20 of 20 frames were refused beside idle sites. A buffer whose disk
had died relayed frames until it was restarted, and then exited.

**Cause.** Only a disk that was out of service led to relaying, and a node needed one working disk to start.

**Fix.** Whenever the disk cannot take a frame, the buffer relays it. It starts with a disk that is dead, hung or not mounted, and its systemd unit no
longer requires the mount. On a full disk a frame is refused, on record, only if no store has read any of it by the end of its wait, so a refused frame is never at a site.

The first attempt made a new bug, which the simulation caught: keepers called a frame `never_received` that lay on the disk which the buffer could not open.
They now wait for that disk, as they did while such a buffer was down.

**Tests.** `TestABufferRelaysWhateverAilsItsDisk` failed before the fix, in all four stories. `TestAFullDiskRefusesOnRecordWhileNoSiteAnswers` guards the refusal.
The independent check no longer excuses these refusals.

**Cost.** With a full disk and no site, a refusal takes four seconds, where it came at once.

**Review.** An independent review restarted a buffer with nothing mounted. It wrote nothing there, relayed a 50 MB frame, and told a repeat from other bytes. A full disk relayed 50 MB frames, also with a site dark.

**In the middle of a frame.** If the disk failed, hung or filled after 2 MiB of a frame had been read, that frame still got 500, since only so much was kept in memory.
A buffer now keeps all of each upload until it is answered, in blocks that are used again, and relays it from there. That also removed the special case for uploads of unknown size.
`TestAFrameIsRelayedIfTheDiskFailsInItsMiddle` failed before. The review's script, in which the disk hangs, now holds, also with a frame of 50 MB, and has left lab/known.

It costs one more copy in memory of every byte, and memory for the uploads that are under way: 500 MB for ten streams of 50 MB frames that all arrive at once. The buffer's capacity bounds it, as it does while relaying.
The figures in docs/scale.md are from before this, and we did not measure them again.

**An independent tester** played the review's script, which held. One play, on a machine with a load of about a thousand, gave 500, and we did not trace that. The capacity did not bound uploads of unknown length (bug 856).

**What keeping the whole upload cost.** `butterfly-lab bench` with 50 MB frames was run three times, in turn with the build from before all these mends. The medians are 8.70 CPU seconds a gigabyte against 8.62, and 0.73 GB/s for both.
The buffer's peak memory rose from 466 to 574 MB. The rate over the floor fell from 0.81 to 0.74, since the floor ran faster beside the new build. Other mends are in those figures too.

**The 500 on a starved machine,** by reading, since that play's logs are gone. A relayed frame is acknowledged only once two stores have it. If they have not confirmed within `timing.Relay`, `relay` tries the disk again, and then answers 500 with "send it again".
At a load of a thousand, stores can be that slow. A 201 would then be false, and a refusal would be for good though a store may have the frame. So 500 is the right answer, and a sender that can wait longer says so with `?wait`.
