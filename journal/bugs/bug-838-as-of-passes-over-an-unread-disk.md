# Bug 838: `as_of` passed over a buffer's unread disk

**How it showed.** An independent tester found it. A buffer acknowledged frames while the sites were down, and restarted with a disk that it could not open. The catalog lacked those frames, and claimed to be as of now.

**Cause.** `as_of` went by a buffer's last answer, even one that left out a disk.

**Fix.** It goes by the last answer with every disk read. So does a restarted keeper, where it relies on the buffers' records to know what its site has shown.

**Test.** `TestAsOfDoesNotPassOverABuffersUnreadDisk` in internal/keeper/catalog.

**Cost.** `as_of` stands still while a buffer runs without a disk that it could not open, as it does while one is down.

**An independent tester.** The case that first showed it passes on a real cluster. Its relatives were sought only in the code.
