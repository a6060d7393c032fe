# Bug 3325: an interrupted `send` dropped records that it had read whole

**Who found it.** An independent test of the senders.

**How it showed.** One SIGTERM ended `send --records` with a frame of 50 MB read and not delivered, though the buffer was sound.

**Cause.** The signal cancelled the uploads as well as the reading. So did any one frame's failure.

**Mend.** Either now stops only the reading. What has been read from a pipe gets `--patience` more, and every frame that is still not acknowledged is named.
Uploads end at once if they are of files, if no buffer answers, or after a 409, which suggests that they have the wrong names.

**Test.** The two in cmd/butterfly/send_interrupted_test.go.

**Cost.** If its buffer hangs, an interrupted `send` of a pipe takes that long to end.
