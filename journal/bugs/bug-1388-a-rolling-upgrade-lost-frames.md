# Bug 1388: an upgrade of one node at a time made the buffers refuse frames

**How it showed.** An independent tester followed f8cda1f's manual, and upgraded during a run, waiting for each node's `/readyz`. Every new store was ready, but no old node could use it. The buffers refused 7 of 15 frames. With restarts alone they refused none.

**Cause.** The messages had changed, and their version had not. We had put that off because checks from outside name version 2. Readiness also took no notice of a refusal.

**Fix.** The version is 3, and a build reads only its own. A node that gets nothing but 426 at its start is not ready until some node understands it. One stray machine with another build therefore harms nobody's readiness.

**Also built.** 55c328fc kept version 2, and knew an old keeper by its answer. That was code for one old release, so it went.

**Test.** `TestANodeThatNobodyUnderstandsIsNotReady` failed first.

**Cost.** A check that poses as a node must send `Butterfly-Version: 3`.
