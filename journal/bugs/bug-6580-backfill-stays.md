# Bugs 6580 and 6582: backfill stays at slow stores

Both are [mended](#the-mend). Backfill left a slow store [only once half of the stores are idle](../a-thousand-machines.md#bug-6481-equal-stores-passed-for-slow-ones), and in these two cases it did not leave then. Neither loses a frame, but frames stay at one site for longer.
Each drill was played once, with three keepers a site, on a machine of 32 cores that other work loaded. A catch-up was read from a keeper's catalog, except where the judge's yardstick is given.

## Bug 6580: a store that has once kept up is excused for good

`findSlow` blames a machine for a fetch only if it has finished none in order since that fetch was first overtaken. That was asked two seconds later. It is now asked near the end of the debt, and by then a slow store has often finished some small output in order.

| Play | Load average | Catch-up |
|---|---|---|
| `scenarios/one-slow-store.yaml` | 175 to 285, and the disk stalled 17 times | 114 s, where the link allows 50. About 30 frames had the last 55 s to themselves |
| [One slow link of six](bug-6580-backfill-stays/one-slow-link.yaml), with its data in memory | 130 to 160 | 128 s, where the link allows 45. The other stores were done after about 52 s |
| The same at the same time, asking instead whether the store has kept up within the last `patience` | The same | 86 s |

It does not always show. In the whole test suite at c0b349af, `one-slow-store.yaml` caught up in 57.5 s, which is 1.15 times what the link allows.

Counters, which were not kept, showed the cause in the second play. One keeper had 75 fetches left, all at the slow store. Of those, 65 had been overtaken, and all 65 were excused so.
Another keeper had seven there that never counted as overtaken, since they were the newest and were more than the "last few". The first play had no counters, so its cause is an inference.

The third row's change passes the unit test, but it is not a whole mend and was not kept. About 40 fetches were called off and went to the same slow store again. We suspect that the idle source got the blame, and did not trace it.

## Bug 6582: if most stores are slow, half are never idle

The rule assumes that the link has work enough while most stores have fetches. That is false if those are the slow ones.

| Play | At 16261beb | Now |
|---|---|---|
| The planner's model: four stores of six take 2 s for a frame; the link allows 60 s | 60 s | 195 s |
| The same with 10 s | 60 s | 944 s |
| [Two slow links of three](bug-6580-backfill-stays/two-slow-of-three.yaml); the link allows about 20 s | 80 s, at a load of 175 to 310 | 140 s, at 75 to 135 |
| Four slow links of seven, with the same debt | Not measured | 130 s, at 75 to 135 |

With up to three slow stores of six, the model takes 60 or 61 s. A mend should ask whether the link is full, and not count stores. It must be played with a hundred stores too.

## The mend

Each machine's bytes of about the last minute are summed, and three rules follow from those sums.

| Rule | In place of | Its test |
|---|---|---|
| The link has room once no fetch has waited a second at machines that carried half of the bytes | Half of the stores have no fetch. Among equal stores that is nearly the same rule, so bug 6481 stays mended | Four slow stores of six: 60 s in the model, against 195 |
| The end that would need over twice as long for what waits at it takes all the blame | `keptUp` | `TestASlowStoreLosesItsFramesThoughItOnceKeptUp` |
| If the link has room and the rate has halved, all fetches count as overtaken | Only the last few did, so a quick store with a long queue finished alone | `TestAStoreThatIsLeftAloneWithALongQueueSharesIt` |

By our reading, the fetches that went back to the same slow store did so because a source that was once blamed excused the target of every older fetch. A fetch now remembers whether its source was avoided when it began.
The window's own "full" was not used: it follows the rate, so slow stores fill it too, and only one keeper knows it.

Each drill was then played once on six cores of a crowded machine. The last two rows do not show a gain.

| Drill | Catch-up before | After | The link allows | Live p99 |
|---|---|---|---|---|
| Two slow links of three | 140 s | 27 s | 20 s | 1.2 s |
| One slow link of six | 128 s | 59 s | 45 s | 3.7 s |
| `one-slow-store.yaml` | 57.5 s | 58.1 s | 50 s | 3.6 s |
| `short-uplinks.yaml` | 22.2 s | 25.9 s | 15.6 s | 5.7 s, against 5.1 |

An earlier play of `one-slow-store.yaml` shared its cores with builds and simulations, and the machine stalled 43 times. It failed, with 10 frames refused and a catch-up of 76 s.
Four seeds of a simulated story like the last row caught up in 23 to 26 s, against 23 to 25, with a mean live p99 of 5.4 s against 4.9.
