# Bug 862: many silent keepers stall their site's stores

An independent tester found it. The mend of [bug 304](bug-304-a-full-buffer-drains-late.md) brought it in.

**How it showed.** Saving should need no keeper. With six keepers a site, all silent, and buffers of 8 s, 73 and 79 of 224 frames were at only one site 20 s after the last, though every store was well. None was refused.
With three keepers a site all were at both, as they were with six and the earlier wait of 0.25 s. Larger buffers, whose pins last longer, were not tried.

**The cause.** `receiver.ask` in internal/store/link.go waits `creditWait` for each keeper in turn, and a keeper is asked again once its call has failed, after about four seconds.
Six waits of 0.75 s outlast that, so every grant takes 4.5 s. Second copies wait for credit, and the buffer lets unpinned frames go as held.

**The fix.** A keeper whose last call brought no credit within `creditWait` is asked again without being waited for, until it has answered in time. That also covers keepers that always answer, but late.

**The cost.** After a keeper's late answer or its return, one more report goes to the next keeper as well. Each keeper that falls silent is still waited for once, so six of them cost one wait of 4.5 s.

**The test.** In `TestKeepersThatGiveNoTimelyCreditAreWaitedForOnlyOnce`, 200 reports to six silent keepers wait for 4.5 s in all. Without the fix they waited for 15 minutes.
