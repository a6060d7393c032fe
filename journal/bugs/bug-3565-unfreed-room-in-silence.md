# Bug 3565: a deleted run's room waits for an admin to sign again (a limit)

An independent test of [bug 3161](bug-3161-forged-purge.md)'s mend found it.

**How it showed.** The authority was replaced during a deletion's grace. The stores rightly refused its warrant, but only their logs said so.

**Mend.** A machine reports the purged runs that it keeps, and `status` warns of them and names `run delete --now`. So a forged purge shows too. It costs one more field in a machine's gauges.

**Tests.** `TestARunThatIsPurgedButKeptIsReported`. `scripts/known-bugs 3565` shows what is left: the room waits for that command.

## Why the room cannot be freed unasked

Take two histories. In one, the admin deletes run 1, and then replaces the authority. In the other, a thief deletes run 1 with the admin's token, and the admin replaces the authority because of the theft.
Every machine has the same warrant and the same new authority in both, so it must act alike. To free the room destroys raw data in the second history, after the step that should have ended the thief's power.

| Way out | Why it is none |
|---|---|
| A store keeps the consent that it gave under the old authority | It gave that in both histories |
| Wait | Time does not tell them apart. To prolong the grace frees no room either |
| Refuse the new authority while a run is in its grace | A thief could then keep the old one for ever, by deleting something. The new secrets are also made with no cluster at hand |
| Refuse the deletion | Nobody knows then that the authority will be replaced |
| The admin says that the old authority was not stolen | That is an admin's word under the new authority, as the command is |

So some such word is needed, and one command gives it.

**A deletion from before the upgrade** has no signature. A store that was running then has it on its own disk, but a new store has only other machines' word for it.
Once no store of that time is left, this is the history of bug 3161, in which a keeper's key has forged the record, and the same argument holds. To refuse the new store, or to give it no copies of the run, would leave frames that can still be undeleted with one copy.
While an old store is left, it could vouch for the deletion. That much is a choice and no limit: it would be a second kind of warrant, for the one grace that spans the upgrade. Repeating the deletion after the upgrade signs it.

**A second reader agrees** for a replaced authority. Both refusals and the wait are covered, and no machine can tell the two histories apart without a new word from an admin.
The deletion from before the upgrade rightly stays an open bug. It has no case of its own, since `scripts/known-bugs 3565` plays only the replaced authority.
