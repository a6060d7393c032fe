# Bug 3251: `send --follow` ran on while it sent nothing

**The guess is gone:** [`--follow` takes a pattern](../send-takes-a-pattern.md).

**How it showed.** An independent test of the mends found it. With a checksum file beside each frame, it saved 1 of 12 and only warned. It also took the 1 of `000003_cam_1.raw` for the frame.

**Cause.** The mend of 2401 passed over odd files without end, and that of 2218 accepted any last number that stands apart.

**Mend.** It fails at the third odd file in a row. A short last number is in doubt if a longer one stands apart too.

**Test.** `TestFurtherNamesShowWhichNumberCounts`.

**Cost.** One more threshold.
