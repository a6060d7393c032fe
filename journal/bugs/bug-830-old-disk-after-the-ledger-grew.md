# Bug 830: a member with its disk from before the ledger grew exited at every start

**How it showed.** An independent tester found it, by growing the ledger from three members to five and then starting one with its old directory. It exited, with advice to restore the ledger again.

**The cause.** The check that the data and the cluster file list the same members came before the guard, which is what finds that a member's founding was replaced.

**The fix.** On that mismatch, the member surveys the listed members, and applies the guard's own rule: if most are current in another founding, it sets its data aside and starts blank.
Otherwise it still exits and touches nothing, since its data may be all that is left. The message now says to start it again once the others serve.

**The test.** `TestADiskFromBeforeTheMembersChangedIsSetAside` tries both cases. Without the fix the member exits in the second too.

**The cost.** A member with a wrong cluster file can take 5 s longer to say so.

**An independent tester.** The case that first showed it passes. When two old members were started with their data and the new cluster file, they exited and kept it, and no new ledger began. A member whose data was put back between steps 3 and 4, still with the new file, set it aside although the new ledger was empty. Nothing was deleted, and `ledger recover` brought every result back.
