# What the control plane costs

**Problem.** Most of the CPU in a drill of small frames moves no bytes. Before a run at 12 GB/s we wanted to know whether any of it grows with the product of the counts of
keepers, stores and workers, and whether the newer safeguards (backups before a result is shown, keepers comparing catalogs, the census, the search for redos) had cost time.
**We changed nothing.** Two savings were built, showed no gain, and were removed. All figures are from before the link's connections were pipelined.

## At Halcyon's counts
We played `true-rate-80.yaml` for 50 s on one shared 32-core machine, without its faults and at 2 MB/s: 80 buffers, 164 stores, 6,000 slots in 500 processes, and 240 frames a second.
Every promise held. The added wait was 0.56 s at p50 and 1.42 s at worst.

| Each | Cores | Peak memory |
|---|---|---|
| keeper | 0.40 | 171 MB |
| ledger member | 0.03 to 0.06 | 100 MB |
| store | 0.03 | 127 MB |
| buffer | 0.01 to 0.02 | 70 MB |

No function of ours stands out in a keeper's profile. System calls take 24%, net/http's sending of calls 20% and its reading of answers 13% (these overlap).
Changes to the view take 7%, following the ledger 3%, the dispatcher 3%, and runs' summaries 1%. The watchers' pace already bounds a keeper to 2,000 questions a second, however many stores there are.
We had guessed that fan-out to the watchers and polls of the ledger's members would lead. The cost is that of a call, spread over all who make one.

A second play, begun for more profiles, **failed**. Other work had the machine's load at 400 to 500, and the drill noted 38 stalls of its own, one of its disk for 3.9 s.
It refused 213 frames, and after settling 1,372 had no result and 40 outputs answered 404. We did not find out whether starvation explains all of that.

### The 40 outputs that answered 404
We first wrote that they were "neither served nor listed as lost". The drill showed less than that. Its audit reads with `?local=true`, and asks again without it only while there is time left to settle.
That time had run out when the audit began, so each 404 was to a local read, and most likely meant that the site's copy had not arrived, or that its store was too slow to count as up.
The verdict was right that the site had not caught up. The history was not kept, so we cannot say more of those 40.

Reading the keeper's code for the answer did find **a wrong 404**. A keeper answered "has no committed result" from its mirror, after waiting 0.4 s for news.
One that was starved, or cut off from the ledger, thus denied a result that another keeper had shown, and likewise a pass. Slow stores and late backups do not cause this: they give 503, or a wait.
`TestAMirrorThatIsBehindDeniesNoResult` showed it. Now a keeper denies neither until a majority has told it the ledger's revision and its mirror has reached that. Otherwise it answers 503.
This costs a round trip to the ledger for each such 404, in place of the 0.4 s, and nothing for a result that the mirror has. We considered two other ways, and built neither:
- Answering 503 only once the keeper has noticed that it lost the ledger leaves the 5 s before it notices, and a mirror that is merely slow.
- The empty write that precedes a deletion proves as much, but would let any reader make the ledger write.

## Two savings that saved nothing
- net/http writes a call's headers and its body separately, which was 16% of a keeper's CPU. `4d1b769` joined the two writes.
- In `81cda14` a watcher rested for four times as long as its last answer took to absorb, so that a starved keeper would ask less often.

One play each, on a 32-core virtual machine whose only other work was the overload bench, on other cores:

| | CPU seconds: keepers, ledger, stores | Added wait p50, worst |
|---|---|---|
| steady.yaml | 143, 90, 152 | 0.56, 2.29 s |
| steady.yaml, with both savings | 149, 91, 151 | 0.57, 2.11 s |
| preemption.yaml | 184, 124, 187 | 0.65, 6.0 s; the worst own wait was 5.1 s |

Before the safeguards, steady.yaml gave 0.56 and 2.0 s, and preemption's worst own wait was 4.8 to 5.2 s. So they cost no wait that one play can show.
The aims of 0.5, 1.2 and 4 s are still missed. Live transit is 0.35 s of the steady median, and 1.06 s at p99.

## Overload
Frames finished a second in `butterfly-lab bench overload`, one cluster at a time:

| Offered | `58c55f6` | Now | With both savings |
|---|---|---|---|
| 300, two plays | 52, 216 | 56, 55 | 136, 52 |
| 1,200 | 65 | 13 | 34 |

The same binary varies fourfold, so these rank nothing, except that every version collapses. Nine clusters at once, each on two cores of its own, all finished 10 to 54.
At 1,200 the buffers used more CPU than any other role, and in one profile 56% of theirs was TLS handshakes: the bench's detector opens a connection for each frame
that finds none idle, so late answers bring more handshakes. Keepers spent 12 to 15% summing up the run's 600 streams, for three loops that each ask for it.

**Next,** give that detector a fixed set of connections, opened before it starts, and see whether the bench then repeats. Then let the three loops share one summary.
