# Bug 953: streams that took no part in a run were listed as lost

**Problem.** A run had every stream of the cluster file, from frame 0. So a run of one stream listed all the others as lost, and a stream that was added got loss records for the time before it existed. Physicists correct their luminosity from those. `TestAnAddedStreamHasLostNothingFromBeforeItExisted` showed it.

**Mend.** An opening has patterns, `*` by default. The streams that they match then owe every frame. Any other stream joins with its first frame (`catalog/streams.go`). Buffers know nothing of this, so they refuse nothing.

| Question | Options | Chosen, and why |
|---|---|---|
| How does the catalog show the numbers before a first frame? | A key `first`, with the prefixes counted from it; or a state `not_in_run` in both lists | `not_in_run`. An older program takes whatever is not in `unsaved`, or is below `saved_prefix`, for saved. With `first`, a sender could forget frames that only a dead buffer had |
| Does a stream that joined owe the rest of the run? | Always; never; by the patterns | By the patterns. Never would hide the last frames of an added stream whose buffer died. Always would turn one stray frame into thousands of losses |
| What of the cluster file's groups that name a stream which is left out? | Refuse the opening; pass over patterns that match nothing; resolve against the cluster, and then narrow | The last. The second was tried, and let a malformed pattern through in `TestMistakesInAChainAreNamed` |
| What of runs from f8cda1f? | Withdraw their false losses; leave them | Leave them. Their losses are in their bundles' names, and an archived run must still pass its check |

**Limits.** If a joining stream's very first frames never arrive, nothing shows that they should have. A task over a group counts an absent input in `missing`. A restored run treats every stream that had joined as one that was left out, so it lacks the loss records after that stream's last frame.

**Bug 1383.** Tasks first took the numbers after a left-out stream's latest frame for `not_in_run` too. While that stream went on sending, every task was committed without its inputs. They now wait until the run has settled. The end alone would not do, since it can overtake the news of the last frames.

**Bug 1384.** A run settled although the buffer of a stream that it left out was silent, and had frames.

| Option | Verdict |
|---|---|
| Buffers refuse a stream that was left out | A slip in `--streams` would lose raw data, and a cut-off buffer would not know |
| Such frames are kept, but are no part of the run | The same slip would leave them unprocessed for good |
| Pass over a buffer that was silent before the run began | It may be cut off, and taking frames |
| Wait until those buffers answer with the end in their records | Kept (`catalog/rollcall.go`). It is [the one rule for denials](../one-rule-for-denials.md), and needs no clock |

The cost is that a run of one subdetector does not settle while another's buffer is switched off. Its results are not delayed, and the pass's `incomplete` names the machine. A run of all streams asks nobody.
`TestARunDoesNotSettleWithoutTheFramesOfAStreamThatItLeftOut` failed before.
