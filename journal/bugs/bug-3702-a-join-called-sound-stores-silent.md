# Bug 3702: a join said that sound stores did not answer

**Who found it.** An independent test with a recorded history.

**How it showed.** With every machine up, `ledger recover --join` refused, and named the emptied stores as silent. A second try did not.

**Cause.** The join waited for the survivors alone. The emptied machines change their incarnation too, and count as down until they have been heard with the new one.

**Mend.** It waits for both.

**Test.** `TestAJoinCallsNoSoundStoreSilent`.
