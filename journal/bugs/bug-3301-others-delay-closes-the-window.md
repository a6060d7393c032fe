# Bug 3301: an unsteady delay that is others' doing closes a site's window

Mended: see [a short uplink](../a-short-uplink.md#the-window).

**How it showed.** On busy cores, while one site caught up, the other's live frames came up to 17 s late.

**Cause, as far as the link's model shows it.** Backfill fills the sound site's link on its way out, which lengthens every round trip. That site takes the delay for its own queue, and shrinks its window (`queueLimit.adjust`). It has two guards, and both fail here.
The floor is a turn of the latest rate, but on busy machines a piece takes longer than a turn, so the floor sinks with the rate. And a delay counts as others' only if it stays within an eighth while the bytes in flight are halved.
With 15 to 45 ms of such delay, and answers that are 45 ms late, the model uses 0.16 of the link. We have not traced a real play.

| What we tried | Use | What it broke |
|---|---|---|
| Any delay that has not fallen counts as steady | 1.00 | Live frames waited up to 5 s behind backfill, and the window did not follow a sag |
| The delay may vary by half, and must come back to within an eighth | 0.16 | Nothing |
| The same, by three quarters | 0.95 | The window followed neither a sag nor a longer route |

**What to try.** Time the two directions apart, as LEDBAT does, so that the way out does not count.

**Test.** `TestOthersUnsteadyQueueDoesNotCloseTheWindow` is expected to fail.
