# Bug 904: `send --follow` took `12.1024x1024.raw` for frame 1024

An independent review suspected it, as a relative of [bug 884](bug-884-an-extension-for-a-number.md), and a play with real processes showed it.

**How it showed.** That file was saved as frame 1024, for good. `tpc-12_512X512.raw` was frame 512.

**Cause.** A number of four digits was never in doubt, and nor was one that no dot came before.

**Fix.** A name is an error if its last number follows another and an `x`.

**Test.** More names in `TestAFileIsNotSentUnderAGuessedNumber`, which failed first.

**Cost.** `run7x0012.raw` is now refused. `1024x1024-12.raw` is still frame 12.

**Left.** By the documented rule that the last number counts, `12_16bit.raw` is frame 16, and `12.1024.raw` is frame 1024. A second such file stops the command.
