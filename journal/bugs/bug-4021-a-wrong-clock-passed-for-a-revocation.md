# Bug 4021: one site's wrong clock put the other site's keepers out of service

**Who found it.** A developer, by reading the mend of [bug 3747](bug-3747-a-revoked-buffer-took-its-stream.md). It was then played on real processes.

**How it showed.** Corbel had three keepers, and Ridgeway one. Corbel's nodes restarted with clocks that were 1,000 hours behind. The buffer and Ridgeway's keeper then answered `/readyz` with 503, and said that their certificates were revoked or expired.

**The cause.** A node acts as revoked while most of those that answer it send the TLS alert for a bad certificate. That alert was sent for every refusal, also for a certificate's dates or its cluster's name. The larger site thus outvoted the rest.

**The mend.** On a node's own port, a buffer, store, keeper or member gets that alert only if it is revoked. For any other reason the connection ends with none, and the refusing node logs why. A worker still gets it, since a job must stop when its credential is refused, and a worker asks only its own site.

**What we weighed.** Votes by location would tie whenever one site's keepers have missed a revocation. Go's TLS lets us choose no other alert. Closing the connection at once kept the reason from the log, which `TestANewNameKeepsOutASiteThatMissedTheWipe` showed.

**The cost.** A node whose certificate has really expired sees only connections that end. Its peers' logs have the reason.

**The test.** `TestOnlyARevocationPassesForOne` in internal/gossip. On real processes, both nodes stayed ready after the mend.
