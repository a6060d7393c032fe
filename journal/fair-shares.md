# Shares and quotas by owner

**The problem.** Slots went by pass, so one user's nine passes got 169 results while production got 17. Nothing bounded one person's outputs, only an admin could discard them, and a failing trial warned the shift crew.

## Sharing the slots

Each keeper gives a free slot to the owner with the least load: slots over weight, plus a *lead*, which is how far that has been above the mean. The figures in this table are from the tests of package dispatch, unless they say otherwise.

| Tried or weighed | Outcome |
|---|---|
| By pass, as before | One pass against nine had 0.10 of the slots. With 900 passes and 1,000 slots, only 0.40 were busy, since one pass claimed in each step |
| Slots of the moment alone | Not built. With fewer slots than owners, weights would mean nothing |
| Past use that decays, as in HTCondor | Not built. It needs a half-life, and a newcomer could take every slot for an hour-long task |
| A bounded lead, with time counted in rounds of grants | Kept. It needs no timer. Nine contests come within 0.01 of their weights, with 0.95 of the slots busy or more |
| Newcomers start with a lead of 0 | Wrong, though the long contests passed. On real processes, an owner of weight 300 who came after 900 others got none of 788 results |
| Newcomers start at the front, plus a part of a turn that their name decides | Kept. That owner then got 197 of 780 |

A step takes 2 µs with 3 owners, and 0.55 ms with 900. See also [bug 1690](bugs/bug-1690-brief-tasks-starved-other-passes.md).

## Quotas

- **Nothing is stored.** Keepers add up the stores' inventories twice a second, and only if somebody has a quota. A counter in the ledger would be exact, but every commit would contend for it.
- **So a quota is soft.** Tasks that end together all count: four outputs of 50 MB passed a quota of 100 MB.
- **There is no default quota,** but stores now keep an owner to [a share](bugs/bug-406-a-later-pass-fills-the-stores.md#one-share-for-each-owner). Any figure would break a script that works today. The stores' reserves already keep later passes from the room of frames.
- **`passes` still bounds a run's passes from everybody,** since [a hundred already cost a keeper much](bugs/bug-402-costly-passes.md). `own_passes` keeps one owner from taking them all.

## Discarding

An owner may not discard what another's pass has as its input or as a file. That is checked after catching up with the ledger, but not in the same transaction. A reader that begins at another keeper at that very moment stalls, and says that its input was cancelled.

## On real processes

Each is one play, on three cores of a busy machine, with 40 slots and tasks of 2 s. Times are medians of three to five calls, or of all beginnings.

| | One owner with 9 passes | 900 owners, in 10 runs |
|---|---|---|
| Production's results in 40 s, and the others' | 370 and 372, at weight 1 | 197 and 583, at weight 300 |
| Beginning a pass, by HTTP | 28 ms | 27 ms |
| `cluster apply`, with a quota for each, once | 74 ms | 682 ms |
| Listing owners: command, HTTP, Python | 44, 6, 5 ms | 178, 63, 13 ms |
| Discarding: command, HTTP, Python | 60, 29, 27 ms | 104, 60, 22 ms |
| A run of 20 frames meanwhile, from its start to the end of `wait` | 0.7 s | 1.3 s |
