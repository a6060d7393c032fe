# Bug 1422: pinned frames gave way past their deadline

**How it showed.** In two of about 400 seeds of `TestFullBuffersOnShortLinks`, one of the oldest frames got its result 77 to 87 s after its close, beyond the deadline and its excuses.

**Cause.** In a crowded buffer, pinned frames give way to those that one site can free. Behind a link with little to spare the buffer stays crowded for minutes, and a frame that no site has cannot be processed.

**Fix.** Once the buffer has been crowded for two thirds of the deadline, pinned frames that no site has take their turn by age. The time runs from when a store first answers, and not from the frame's close.
After a long cut they would otherwise take the link just when the buffer is fullest.

**Tests.** Seed 328 failed first. `TestAPinnedFrameStopsGivingWayBeforeItsResultIsDue` keeps the rule.
