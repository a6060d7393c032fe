# Bug 807: the Go client could take an answer that its own hanging up had provoked

**How it showed.** On a busy machine `TestTurnsToTheOtherSite` failed once, with "unexpected end of JSON input" in place of a turn to the other site.

**Cause.** The client gave up on a silent node and hung up. That ended the node's handler, which sent an empty 200, and Go's transport can deliver such an answer in place of the cancellation. We read that from the code, and then forced it in a test.

**Fix.** An answer that comes after the client has given up counts as none. The test that failed is unchanged.

**Test.** `TestAnAnswerThatComesAfterGivingUpIsNone` failed before the fix.

**Cost.** None.
