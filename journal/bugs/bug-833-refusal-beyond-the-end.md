# Bug 833: a frame that was refused beyond the end was listed as kept

**How it showed.** An independent tester found it. A run was ended too short, and a later frame got 503. The catalog listed it under `beyond_end`, `gaps` said that it was kept, and no loss record was shown.

**Cause.** `beyond_end` had every frame that was offered, and loss records were shown only below `known`.

**Fix.** Lost frames leave `beyond_end` for a new list, `lost_beyond_end`, with their records, and `gaps` and `where` show them. They cannot be in `unsaved`, which is of frames below `known`. A frame beyond the end that its buffer failed to keep is now searched for like any other.

**Test.** `TestAFrameBeyondTheEndIsListedAsKeptOrAsLost` in internal/keeper/catalog, and `TestARefusalBeyondTheEndIsShownAsALoss` in lab/e2e.

**Cost.** The catalog has one more key. A run's count of lost frames still leaves these out, as they are no part of it.

**An independent tester.** The refused frame's record is under `lost_beyond_end`, as are those of frames that were destroyed. But the status had lost sight of them, which was [bug 857](bug-857-loss-beyond-the-end-is-not-reported.md).
