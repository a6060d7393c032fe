# Bug 1522: a full buffer waited for the slow site

The split has since been replaced: see [slow machines](../slow-machines.md).

**How it showed.** After a change of timing, `full-buffers-613.json` refused frames for 19 s after Corbel had come back, beside a link to Ridgeway at a tenth of its speed.

**Cause.** In a split, a frame stayed with the site that had its order. One buffer had only six unpinned frames, and all were on order at Ridgeway. Corbel had only spare copies of them to take,
which never got a turn beside the other buffer's live ones. A full buffer takes no new frame, so nothing changed that.

**Fix.** An order that has waited four seconds without beginning goes to the other site, if that has none of this buffer's. Moving orders whenever one site lags was not tried, since
[trial 7](../scheduler.md#trials) had shown what moving them often costs.

**Tests.** `TestInASplitAnIdleSiteTakesOverFramesThatHaveNotBegun` failed first. Of ten seeds of that schedule, two failed before, and none does now.
