# Bug 2305: a frame was never tried again

**Who found it.** An independent search of new seeds, which then showed it on real processes.

**How it showed.** A program hung on one frame, and its attempts were ended with SIGTERM. The frame then missed its deadline beside 16 idle slots.

**Cause.** A worker gets the same frame again only once other keepers have been offered it. Only giving the claim back recorded that, and each attempt that ended cleared it.
So an attempt that ended after the claim had been given back left a frame that no worker might have, and that had no claim to give back.

**Fix.** A frame that is unclaimed, and whose pause is over, has been offered. That also covers a claim that lapsed.

**Test.** `TestAFrameIsTriedAgainAfterItsHungAttemptsAreSignalled`.

**Cost.** None on a task that succeeds.
