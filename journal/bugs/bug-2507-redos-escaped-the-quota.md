# Bug 2507: redos escaped the quota

**Who found it.** An independent test of the guards and limits.

**How it showed.** Three redos of a paused pass with no result wrote 120 MB, against a quota of 3 MB.

**Cause.** Every redo was exempt.

**Fix.** As an owner's redo begins, the keeper looks whether all its tasks await one, and are in no other. If not, or if it cannot tell within 5 s, the redo is recorded as optional, and the quota stops it. Stopping all of an owner's redos was rejected, since the printed cures must go on.

**Test.** `TestATokenGetsNoMoreThroughPassesThanItsScopesGive`. `TestOneRedoMendsASpanInAllGroups`.

**Cost.** An owner's redo judges its tasks once, as it begins.
