# Bug 801: a revocation returned before it had closed the open connections

**How it showed.** On a busy machine `TestADuplexEndsWhenEitherEndIsRevoked` failed once: bytes crossed a connection just after its peer was revoked.

**Cause.** The connections were closed in the background, so a node could confirm a revocation while they were still open.

**Fix.** `Revocations.Add` waits until they are closed. The test that failed is unchanged.

**Test.** `TestARevocationReturnsOnlyOnceItHasCut`, in virtual time.

**Cost.** A revocation is confirmed later by the time that closing takes, which is up to five seconds for a token's connection whose client does not read.

**Review.** An independent review found no deadlock: no caller of `Add` holds a lock, and no cut calls it. But a node that heard of a revocation twice at once confirmed the second without waiting.
Now every `Add` waits for the cuts that are under way. `TestARevocationThatIsHeardTwiceWaitsForTheFirstCut` failed first.
