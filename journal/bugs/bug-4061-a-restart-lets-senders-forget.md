# Bug 4061: after a buffer's restart, senders forgot frames that slow sites were still taking

**Who found it.** A reading of the cost that [bug 3605](bug-3605-a-restart-forgets-the-backlog.md)'s mend admitted. No release had it.

**How it showed.** On real processes, `send` was given 38 frames of 1 MB a second, and the buffer's link carried 5 to each site. `send` held its input back once its memory was full.
After the buffer was restarted it went on at full speed. The buffer lost its disk 12 s later, and `send` had forgotten 355 frames that it could not send again. Without the restart, none was lost.

**Cause.** A start took any unsaved frames that had come over six seconds or more for an outage's backlog. Slow sites leave the same frames on the disk.

**Mend.** The buffer writes an outage's last frame in a note on its disk, at most once in two seconds. A start goes by that note alone. If it is old or missing, senders only wait sooner. The same play then lost no frame.

**Cost.** One small write in two seconds while no site takes frames.

**Test.** `TestARestartedBufferKnowsAnOutagesBacklogFromSlowSites`.
