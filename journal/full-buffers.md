# A full buffer behind a short link

**Problem.** The simulation calls a refusal needless once the sites have been able to take frames for eight seconds. Seed 20814, one in 3,000, broke that, so we aimed 450 schedules at it:
a buffer of 12 to 30 s that is full after a cut, 50 MB frames, one to three streams, a link of 1.2, and the other site cut off, at a tenth, or well. 80 failed. Fixes brought that to 48, and
[the one to rescues](half-links.md) to 39. Seed 102860, one of 3,254 fresh ones, failed the same way.

**What happens.** The link is busy with first copies throughout, and gains a fifth of a second each second. After eight seconds the buffer has room for one or two more frames. But sizes vary by 30%, and three frames share the link
and finish together, so a large frame can still find no room, up to 30 s after the return. Such late refusals were 61 of 4,275.

| Tried | Schedules that refuse late |
|---|---|
| As it is | 39 |
| An ideal sender: no delay, no outputs, one frame at a time, fullest buffer first, and no other faults | 1; up to 5 if it notices the return 1 to 3 s late |
| Six first copies in flight, whatever their size (when the count was 48) | 23, but it broke seeds 1259 and 4419 |
| No bound on them (the same) | 39 |

Holding back pinned frames while the rest of the buffer is half full, and keeping first copies from a site that was outrun, were tried on the worst cases, with half the buffer pinned. Neither helped.
Taking a pin back from a frame that no site has yet might, but a mark that can fall is a risk to promise 2, and we did not build it.

**The test was wrong.** Not even the ideal sender passes it. And the one sure way to pass is to refuse *more* in the first eight seconds, so as to have room afterwards. What matters is how many frames are lost,
not when. So the aimed schedules now allow each stream the same eight frames, at any time. That runs in CI, where the old test was skipped. The random schedules keep the rule of eight seconds.

**What remains.** A buffer typically loses one to three seconds of frames after the return. That needs an outage longer than the buffer first. Halcyon's buffers hold 270 frames, and none of its three failures fills more than a third.
