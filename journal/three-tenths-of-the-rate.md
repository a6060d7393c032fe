# Three tenths of the rate

**The problem.** 12 GB/s was to be rehearsed with true-rate-24.yaml, which has 24 of the 80 buffers and the same load on each machine. The rehearsal never passed, so 12 GB/s was not played.
Plain TCP brought 5,641 MB/s to Corbel and 9,002 to Ridgeway, where 3,600 were needed. No play lost a saved frame.

| Play | Commit | Layout | Refused, of 8,640 | What we saw |
|---|---|---|---|---|
| 1 | `850ba7a` | workers on the stores' hosts | 265 | The window shrank while the hosts were busy. After the cut, the keepers closed a sound ledger |
| 2 | `a744b13` | the same | 1,274 | The ledger stayed open. The stores' hosts were saturated, and link use was 0.42 |
| 3 | `0f091f4` | workers on hosts of their own | 1,211 | The window was 2 to 7 GB, and link use was still 0.45 |
| 4 | `aabe809` | 46 and 36 stores, for 25 and 24 | not judged | The testbed lost six hosts just before the start. One had a ledger member, and a new ledger waits for all of them |

## A fault that was mended

A keeper checks that the ledger has not gone backwards with a transaction that has no operations. etcd answers such a transaction from the member that it reaches, without asking the leader.
A member that was behind after the cut therefore looked like a ledger that had been rolled back. `44bb98c` makes the check ask the leader. Plays 2 and 3 did not show it again. It has no test of its own.

## A wrong guess: the window

A window of 0.6 s of the rate shrinks without end if busy machines need longer than that for a frame. `a744b13` and `1d0039c` tried a larger window whenever the rate fell short, and kept it if the rate rose.
In the package's model that raised the use of the link from 0.17 to between 0.65 and 0.81. On the testbed it gained nothing. It also broke two schedules:

| | Without trials | With |
|---|---|---|
| odd-links.yaml: live p99 while catching up, in single plays that vary too much to decide | 3.6 and 16 s | 47 s with the first rule; 3.9 and 7.6 s with the stricter one |
| Kept schedules of the simulation that broke promise 6 | none | `random-21` and `random-5057` |

So the trials were removed. The shrinking window remains [a limit](../docs/links.md#limits). Those two schedules pass with little room, and their passing again is weak evidence.

## What limits it

These are the sums over all hosts in play 3, in MB/s. Corbel's link sagged from 10 s to 28 s.

| At | Ridgeway's stores: over the link; all in; all out | Corbel's stores: the same |
|---|---|---|
| 6 s | 4,020; 4,100; 2,670 | 3,020; 3,730; 1,770 |
| 22 s | 2,140; 4,870; 5,010 | 2,180; 3,100; 1,880 |
| 100 s | 2,790; 5,090; 4,120 | 2,650; 4,970; 3,930 |

Each of Ridgeway's 25 hosts stops at about 200 MB/s in and 200 out. With Corbel behind, it would need 290 each way: a live frame and an extra copy in, and an extra copy and a worker's read out. So the layout was too small,
and our arithmetic had missed it by counting only what a host takes in.

But the last row is 27 s after the last fault, and nearly half of what **both** sites take in has not come over the link. We read that as extra copies, though no counter tells them apart. Each site then holds frames twice because the other lags, and lags because it holds frames twice.
That is Butterfly's fault, and it is not mended. Copies within a site, and workers' reads, are outside the link's order, so they do not yield to a first copy that needs the same machine.
The next thing to try is to put all that a store receives into that one order, and to prefer a copy at the other site to an extra one whenever that site's link has room.

## A test that fails

`TestLinksThatDropPacketsAndShowNoDelay` demands a link use of 0.90. Both of its cases get 0.888. We believed that it had passed earlier, but replays show that it also fails at `08b4984`, which put it in CI (0.863 and 0.918), and at `850ba7a` (0.888 and 0.900).
So the link itself falls short there, and no later mend is to blame. We blamed the trials in `dbe7f7c`, wrongly: it fails without them too.
The cause was not traced. `f39b286` took it out of CI, which only hid the fault. It is back with its limits unchanged, so CI failed until [the link was mended](where-the-link-went.md).
