# Bug 2013: a restarted keeper left saved frames on one store

**Found by** an independent test of the core.

**How it showed.** One site was dark, and 20 frames were saved by a store and their buffer's pins. The keeper restarted, and the buffer was emptied. All 20 stayed on one store, whose loss then destroyed 16.

**Cause.** A keeper that has never heard the other site took it to have every saved frame. Otherwise it would double a year's data. But a frame that a pin has saved was never there.

**Mend.** A series' record has a new set, `Unpaired`: the saved frames that no keeper has yet seen at stores of both sites. A buffer's word, or a neighbouring keeper's, puts a frame in it.
A keeper takes it out when both sites have listed it, and in a merge that wins. `View.Presumed` is the one rule for what an unheard store may have: the rest of the saved frames, less those whose copy is known to have been elsewhere.

| Option | Why not |
|---|---|
| Record the pinned frames once the other site is found dark | A keeper can record `saved`, and die before it has noticed the darkness |
| Double every pinned frame at once | It fails again when one of the two stores is lost |
| Record the paired frames | Older records would have none. An upgrade beside a dark site would double everything, and any upgrade would rewrite every record |

A record of an earlier build has no unpaired frames, and so means what it meant to that build.

**Tests.** `TestARestartedKeeperDoublesJustWhatTheDarkSiteNeverHad` failed before. `TestARecordOfAnEarlierBuildIsRead` covers the format.

**Cost.** A live stream's record changes once more for each frame, unless both sites are heard within one turn of the recorder. Earlier builds cannot read the new records.

These records could not say that a site had since lost a frame. That was [bug 3144](bug-3144-records-could-not-tell-of-a-lost-copy.md).
