# Bug 3231: beside a lost log, `salvage` passed over an empty data file

**Found by** an independent attack on the mend of [bug 2207](bug-2207-salvage-left-a-frame-out.md).

**How it showed.** The log was lost, and a data file was cut to nothing. `salvage` exited 0 with 3 of 4 frames.

**Cause.** It explained only the bytes that were there.

**Mend.** An empty data file is named too.

The same tester removed the file altogether, beside the lost log. Nothing of that frame is then on the disk, so emptying it loses nothing, and `salvage` still exits 0 after its warning about the index.
To exit 1 after every lost log would hide the cases in which something is left to rescue.

**Test.** One more case of `TestSalvageChangesNothingAndSucceedsOnlyWithEveryFrame` failed before.

**Cost.** None.
