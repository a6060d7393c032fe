# Standby buffers

**The problem.** A stream had one buffer. In one play with four streams, 116 frames were lost in the 30 s that it took to replace that machine, and one more that it had acknowledged.

## Which buffer stands by

| Option | Why not, or why |
|---|---|
| The next buffer in the file | A dead buffer's three streams double one neighbour's load |
| Stream k goes to the kth next buffer | Even, but a buffer that is inserted changes its neighbours' standbys, and the file's order then matters |
| A rendezvous hash of stream and buffer | Stable, but two streams of one buffer can draw the same standby |
| **That hash, among the buffers that inherit the fewest of this buffer's streams** | Chosen. A standby gets at most one stream of a dead buffer, if there are enough buffers |

Buffers on the same machine come last, and before them those with no stream, which is how a buffer is retired. There is one standby by default, since each further one must also answer before a gap is a loss.

## `until=copied`

The answer waits for the first store's receipt. A fixed wait would cost a sender that sends one frame at a time 2 s a frame for a whole outage. So after one wait has run out, all answers are 202 at once, until a store takes some frame in time.

A sender that first tried its full buffer and then the standby would leave a `throttled` record for each frame, and its own buffer would answer 410 ever after. `elsewhere=true` gets 507 and no record, so records gain no ranges.

## Two buffers, one name

- **A refusal** used to be a loss at once. It now needs the same search as any gap, which takes about 6 s. Calling it lost at once if every buffer has refused it was considered. It was dropped because a buffer that is then wiped would turn `lost` back into `unknown`.
- Keepers tell buffers a stream's history, which had the other buffer's refusals. The standby would then have answered 410. Refusals are now left out of what such buffers are told.
- **Which bytes came first** went by which copy its buffer had vouched for, or by the order at a store. Neither holds across two buffers: a paused buffer delivers the earlier bytes later. Having the standby never vouch would still serve the own buffer's bytes if those came second.
  So an origin has a 33rd bit for a standby, and any conflict with that bit is left to the reader. No lower bit was free: old origins are random there.
- **Bug 1030.** A result or a listing cannot choose rightly either, and a result may be committed before the conflict is known. Both now carry `conflict`, which is worked out when they are shown. It follows chains of passes and files, and puts the pass [in doubt](doubt.md).
- **Bundles' names** never depended on origins or times. **A deletion** names every origin that it sees. One that goes by the archive, or misses a silent buffer, does not see that buffer's memory of the frame. That memory would have answered 409 to the name's next use, so it now goes by name.
  Bytes that a silent buffer still had return as late frames, since nothing shows that they were the same.

## Tests

`TestFailover` in lab/sim plays random schedules with a detector that never gives a frame up. It demands that a store has had each frame that is called copied, that no such frame dies with one buffer, and that every frame arrives in the end.
scenarios/dead-buffer.yaml does the same on real processes. Its detector is the shipped Go sender.
Its first detector was its own, and sent a frame again every second until that was copied. On five cores it lost 280 of 2,160 frames. But the same cluster fell behind there with no fault and no failover, so the file plays alone.
With the Go sender it was played twice, on nine cores that other work shared. The first play failed, with 22 frames refused: frames took 9 s to reach a buffer before any fault, and the first fault struck 11 s late.
The second, with about two cores idle throughout, saved all 2,160 frames. None took more than 1.1 s to reach a buffer.

## Bug 1361: a standby's guests took its own streams' room

With both sites out, a busy stream overflowed into its standby, which then refused 7 of its own stream's 8 frames. Giving guests no room in an outage would leave a dead buffer's streams nowhere, and any share of the capacity shortens the own streams' time.
So a guest gets room that nobody is using, and the own streams do not count it. A buffer can then hold twice its capacity, which is the disk that it was always told to have. The bound on the number of frames is still shared.

## Bug 1365: an old run number at a standby

A standby knew no names of its guests' runs. So a detector with an old number, whose own buffer paused, turned a settled run's good frames into conflicts. Keepers now tell every standby what is saved once the run has ended. Doing so during the run would cost each standby a write several times a second.
