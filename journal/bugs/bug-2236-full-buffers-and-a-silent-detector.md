# Bug 2236: with full buffers, the detector was called silent

**Who found it.** An independent test of the status.

**How it showed.** With all stores dead, `send` waited for room. For 21 s the verdict advised ending the run.

**Cause.** Keepers knew only of refusals that were over.

**Mend.** A buffer reports how long the first frame in its queue has waited. Over two seconds raises "The readout is throttled", and no stream is then called silent.
Going by the buffer's fill was rejected, since a detector can really fall silent beside a full buffer.

**Test.** `TestASenderThatWaitsForRoomIsThrottledAndNotSilent`.

**Cost.** One number in each inventory's gauges.

**A fault of this mend.** The alarm lingers for ten seconds after a wait. If that wait ended in a 500, it hid "Frames are being turned away" for as long as that would have shown, which `TestAFrameThatABufferCannotKeepIsSeenAndRecorded` caught. It no longer lingers once a frame has been turned away. `TestAWaitThatIsOverDoesNotHideItsAnswer` fails without that.
