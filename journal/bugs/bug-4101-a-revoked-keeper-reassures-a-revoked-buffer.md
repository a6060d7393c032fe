# Bug 4101: a revoked keeper made a revoked buffer believe in its certificate

**Who found it.** CI, where the test of [bug 3747](bug-3747-a-revoked-buffer-took-its-stream.md) failed twice. We first took that for the test's timing.

**How it showed.** A buffer and one of two keepers were revoked while both were down, and both booted. The buffer acted as revoked until the keeper was up. Then it was ready again, and took frames that another buffer should have had.

**The cause.** A node acts as revoked while more of those that it follows turn it down than accept it. The revoked keeper had missed the buffer's revocation, and accepted it.

**The mend.** A node that is shut out fails a call for news when it has none, so its caller counts it as silent. It wakes the calls that it holds once it learns that it is shut out. It still hands on what it has, such as its own revocation, and still obeys a keeper.

**The cost.** Those who follow a shut-out node call it again after each redial delay, and not every 30 s.

**The test.** `TestNodesThatWereRevokedWhileDownActAsRevoked` now starts the keeper first. In that order it failed without the mend, with the buffer saying `ok` for three minutes. In the old order it failed only if the buffer called the keeper soon enough.
