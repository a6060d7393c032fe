# Bug 3605: a restarted buffer forgot that it had an outage's backlog

**Who found it.** An independent test of the mend of [bug 3326](bug-3326-the-readout-stops-after-an-outage.md).

**How it showed.** A buffer and its senders restarted as an outage ended. The readout was held back for 14 to 16 s.

**Cause.** The buffer kept the outage's last frame only in memory.

**Mend.** The buffer notes that frame on its disk. A first mend inferred it from the unsaved frames, which was [bug 4061](bug-4061-a-restart-lets-senders-forget.md).

**Test.** `TestARestartedBufferKnowsAnOutagesBacklogFromSlowSites`.
