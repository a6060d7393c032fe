# Keepers that agree on what is saved

**Problem.** A keeper shows a frame as saved once one of its site's stores says that it has recorded so. [We had assumed](catalog.md) that a store tells all keepers at the same moment.
A store that is starved of CPU does not: it answers one keeper, and keeps another waiting. In crawling-stores.yaml one keeper went on calling frames `held` for more than the three seconds that the drill allows, 43,074 times.

| Option | |
|---|---|
| 503 while any of the site's stores is late | One crawling store would silence the whole site, just when people want to look |
| Keepers tell each other what they show, in the background | The lag becomes short, but a client that is quick still sees *saved* withdrawn |
| Show only what every keeper has acknowledged | Each keeper learns of the last acknowledgement at a different moment, so the problem returns |
| **Before answering, ask the other keepers what they show, and adopt it** | One round trip inside the site, and no allowance of time at all |

Only the last was built. It is the read half of a quorum register, with every keeper that is up as the quorum. Adopting is safe, because what a keeper shows has been recorded, and is true for good.
The keeper's incarnation goes with it, so that one which goes by disks from before a wipe cannot lend an old run's frames to a new one.

**A keeper that does not answer** is the usual reason for a client to change keepers, so it cannot just be left out. What it had shown came from the site's stores. The others therefore ask each of those once more, after
it has fallen silent, and answer 503 if that takes over three seconds. A store that then fails to answer is passed over, or a dead keeper and a dead store would stop the catalog for good. That double fault is what remains, and [the promises](../docs/promises.md#the-fine-print) say so.

**Asking was not enough.** Our first test passed with that wait taken out, so we wrote one that kills or pauses a keeper 36 times (`TestAClientWhoseKeeperFallsSilentSeesNothingWithdrawn`). It noticed the missing wait, and it also failed with the wait in.
Not all that a keeper shows comes from its site's stores: a new one believes the buffers' and the other site's records too, and may die before its stores have them. So the question now carries what the asker shows, and the other keeper adopts that as well. The same faults then passed under 18 other seeds.

**Snapshots.** Readers [shared a snapshot](keeper-at-scale.md) that could be 250 ms out of date, which would have undone all this. They now share the *next* one: whoever asks waits for a snapshot that is begun afterwards.
The keeper rests between two for four times as long as the last took, so the cost is still bounded, and a reader of a large catalog waits where it used to get old news. The special case that showed a run's end at once is gone.
We have not measured the 900 readers of [the load test](first-version-at-scale.md) again.

| | Before | After |
|---|---|---|
| crawling-stores.yaml, on a busy machine | failed its one play, with 43,074 cases | passed with asking alone, and again with telling; an added wait of 0.63 s at the median (0.62 before) |
| `TestAClientThatChangesKeepersSeesNothingWithdrawn`, which allows no lag, and kills and pauses keepers | failed after 3.9 s | passes |

## The same rule for 404

Only the catalog had followed this rule. A keeper answered 404 for a frame that it had not heard of within 400 ms, and at once for a run. It now asks those who would know: the frame's buffer, or two locations for a run, and in both cases its site's other keepers.
Waiting for the next word of every store would have needed no new call, but a store with no news takes up to two seconds to say so. The price of asking is that a site which is cut off answers 503 for a frame that was never sent.
`TestAKeeperThatIsBehindDeniesNoSavedFrame` failed first in each of its three cases: late news, a cut, and an unknown run.

A keeper that had given its peer up asked the stores once more, and then went by their last word, however old. If the peer was only cut off from it, the two could differ by more than three seconds (its test failed after 35 s).
It now waits for a store whose word is older than that. Allowing no lag at all would add up to two seconds to every catalog for as long as a keeper is down. [Asking the stores outright](bugs/bug-705-saved-withdrawn.md) later did it without that wait.
