# Bug 3144: the records could not say that a site had lost a frame

**Who found it.** The mend of [bug 2013](bug-2013-a-restarted-keeper-trusted-a-pin.md) left it.

**How it showed.** A site was emptied and went dark, and the other's keeper restarted before it had doubled those frames. They stayed on one store.

**Cause.** A keeper takes a site that it has never heard to have the frames that are on record as paired. Records only grew, so a frame could not return to `Unpaired`.

**Mend.** A record has a `Round`. A keeper puts frames back in `Unpaired`, in the next round, when it sees a site's last copy go, or when all the site's stores have twice said that they lack them. In a merge the later round decides. Only a store that is answering pairs a frame again.

| Option | Why not |
|---|---|
| Numbered loss records, as for a destroyed frame | They would stay for good, a range for each stretch that a lost store had |
| Only what a keeper sees go | Every keeper may be down then, and two that raise the round at once undo each other |
| Only what the stores lack, at once | A live frame's record can arrive before its store's listing, so records would change for nothing |

A loss that no keeper heard of before the store fell silent cannot be on any record. That store has its grace like any other.

**Tests.** `TestARestartedKeeperKnowsWhatTheDarkSiteHadLost`, `TestALossThatNoKeeperSawHappenIsRecordedAndWithdrawn` and `TestASilentStoresLastWordDoesNotUndoAnotherKeepersRecord`.

**Cost.** When a store is emptied, the records of its series are written again, and again as they are repaired.
