# Bug 3223: a store that had never run stopped its site's repair

**Found by** an independent attack on the mend of [bug 2408](bug-2408-an-unheard-store-had-no-grace.md), which caused it.

**How it showed.** A store was added to the map and not yet started, and another got an empty disk. After 40 s the site still lacked 15 of 30 frames, and the other site's keeper said that it was owed none.

**Cause.** Any store that a keeper had never heard was presumed to have all that its site lacked.

**Mend.** Nothing is presumed of a store that was added since the keeper started, nor of a frame whose primary copy the keeper has seen another store lose.

A keeper that starts after both the loss and the addition knew of neither, and waited out the grace. It now reads of the loss in the records: see [bug 3144](bug-3144-records-could-not-tell-of-a-lost-copy.md).

**Tests.** `TestAStoreThatWasJustAddedExcusesNoRepair` and `TestAnUnheardStoreDoesNotExcuseWhatAnotherWasSeenToLose` failed before.

**Cost.** None while every store has been heard.
