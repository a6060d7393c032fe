# Bug 2615: with two stores at each site, a dark site and one dead store have frames refused (open)

[`cluster create` now refuses the smallest shapes](../an-operator-founds.md), outside a rehearsal.

**Who found it.** An independent test of faults.

**How it showed.** 10 of 90 frames were refused, although the fault model said that none is.

**Cause.** One store is left, and a buffer lets go of a frame only once two machines have it.

**Why it is not mended.** The only machines with room for frames are then that store and the buffers. To let go of a frame would leave it on one machine, after the detector was told that it was safe. To keep it fills the buffer, and pinning more frames does not move that moment.
A refusal has a loss record, and the sender may still have the frame.

**Test.** `core/two_stores_and_a_dark_site_refuse_frames.py` is expected to fail. Its control, with three stores, refuses nothing.
