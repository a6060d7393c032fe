# Bug 884: `send --follow` took `12.uint16_le` for frame 16

**How it showed.** An independent tester suspected it, and a test showed it. `12.f32-be.raw`, `12.x86_64` and `12.utf-8` got wrong numbers too. A second file would have stopped the command, but the first would have kept its number for good.

**The cause.** The last part of a name was in doubt only if it had nothing but letters and digits.

**The fix.** It is in doubt if a letter touches its last number, or if it begins with a letter and no plain extension follows it. Such a name is an error, as `12.f32` already was.

**The test.** More names in `TestAFileIsNotSentUnderAGuessedNumber`.

**The cost.** `run7.tpc-12`, with no extension, is now refused. `run7.tpc-12.raw` and `run7.tpc-0012` are still frame 12. So `12.utf-8.raw` is frame 8, by the documented rule that the last number counts.
