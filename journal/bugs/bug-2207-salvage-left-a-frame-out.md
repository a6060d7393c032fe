# Bug 2207: `salvage` exited 0 without a frame

**Found by** an independent test of the operator's tools.

**How it showed.** It wrote 5 of 6 frames and exited 0, if a data file was cut short, or a bit was flipped beside a lost log. After a flipped bit alone it exited 1, but 0 when repeated. That exit is what lets an operator empty the disk.

**Cause.** It listed the good copies, after `Open` or an earlier try had set the bad ones aside.

**Mend.** It [changes nothing](bug-2613-salvage-wrote-to-its-source.md), so every try says the same. `Disk.Unaccounted` names each suspect, each missing data file, and each file in `damaged/` whose frame the disk lacks.
If the index had to be rebuilt, it also names each data file with bytes that are no known record. Those may be the remains of a released frame, but without the log nothing can tell. A suspect that reads right is salvaged.
A node's own rebuild passed over a corrupt record in silence, and so left no trace for a later `salvage`. It now copies such a record to `damaged/`.

**Test.** `TestSalvageChangesNothingAndSucceedsOnlyWithEveryFrame` failed before.

**Cost.** After a lost log, files under 16 MiB are read once more.
