# Bug 2409: a lost log pinned a whole buffer

**Found by** an independent test of the core.

**How it showed.** Beside a dark site, a full buffer returned without its log. Pins filled all of it, and 10 of 10 new frames were refused beside three idle stores.

**Cause.** A rebuild pinned every frame that it found, in case the lost log had pinned it later.

**Mend.** Nothing pins a frame later, nor did anything in f8cda1f. A buffer decides the mark before the write, and it is in the record's trailer. So a rebuild keeps that mark, and guesses nothing.
A frame that was released and sent again can have two records with different marks, so the rebuild now goes from the newest record to the oldest.

**Test.** `TestARebuildGivesEachFrameTheMarkOfItsLatestRecord` failed before. An older test demanded the guess, and now demands that a true pin is kept.

**Cost.** None.
