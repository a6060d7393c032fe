# Bug 3605: a restarted buffer forgot that it had an outage's backlog

**Who found it.** An independent test of the mend of [bug 3326](bug-3326-the-readout-stops-after-an-outage.md).

**How it showed.** A buffer and its senders restarted as an outage ended. The readout was held back for 14 to 16 s.

**Cause.** The buffer kept the outage's last frame only in memory.

**Mend.** A start looks at the frames that it finds unsaved. If they came over six seconds or more, which is longer than any waits for its second site, the newest is an outage's last. To say so after every start would let senders forget frames just when their buffer has crashed.

**Cost.** After a restart, the backlog of sites that were only slow passes for an outage's. A sender whose memory is full may then forget frames that only the buffer's disk has, until the sites have that backlog.

**Test.** `TestARestartedBufferKnowsOfItsBacklog`.
