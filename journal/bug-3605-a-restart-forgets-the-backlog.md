# Bug 3605: a restarted buffer forgets that it has an outage's backlog (open)

**Who found it.** An independent test of the mend of [bug 3326](bug-3326-the-readout-stops-after-an-outage.md).

**How it shows.** A buffer and its senders restarted as an outage ended. The readout was held back for 14 to 16 s.

**Cause.** The buffer keeps the outage's last frame only in memory.

**What to try.** Take the newest frame that a start recovers for an outage's last, but only once the stores have said that they lack older ones. To do it after every start would let senders forget frames just when their buffer has crashed.

**Test.** `TestARestartedBufferKnowsOfItsBacklog` is expected to fail.
