# Spans: paying for small frames by the batch

**The problem.** Between a buffer's disk and both sites' disks, a frame of 4 kB paid for everything by itself. At each store it had
two goroutines, a timer, a place in the link's queue, a window of 68 kB and two waits for a sync. Copying alone cost 1.0 ms a frame.
A lean prototype's sender, buffer and stores need 0.10 ms, which we take as the floor.

## What we changed

1. **A disk writes in rounds** (`disk/pack.go`). All small copies that are ready share one goroutine, one write, one sync of that and one of the log.
   The next round writes while the last waits for the log. This replaced the old way for small copies, outputs included.
2. **A store fetches spans** (`store/span.go`). Small frames that are ordered together on the same terms are one copy to the link's queue, of at most 256 KiB.
   Its pieces are asked for as ranges of its members, so the protocol, the link's order and its credit are as they were.
   A member that is called off, refused, garbled or already there leaves, and is taken alone by the old code. That is a second path, but it has no rules of its own for failures.
3. **Orders gather** (`buffer/gather.go`). With six buffers and six stores, 10,000 frames a second are under three orders for a connection in 5 ms, and spans would hardly form.
   So small orders leave at most four times in a trip to their store, and wait at most 25 ms. A lone or large frame does not wait.
4. **More small frames may be on order.** 512 orders over a trip of 150 ms bound a buffer to 3,400 frames a second. It is now 2,048. We worked that out, and did not time it alone.
5. **The scrubber reads by the chunk** (`disk/survey.go`). It opened and read each small copy by itself, which was a quarter of a store's samples in a drill, before the wake-ups that it caused.
   On a spinning disk that is a seek for every 4 kB. It now reads a MiB of a file, and checks the records in that against their trailers. Any copy that this does not vouch for is read alone.

## The gains

One buffer took 40,000 frames of 4 kB in batches, for a store at each site, with no workers and no delay. All had five cores of a crowded machine,
and reached 2,800 to 7,800 of the 10,000 frames a second that were offered. The builds alternated. The figures are CPU µs a frame.

| | Buffer | Both stores | All, with the sender |
|---|---|---|---|
| Before (e5a9b56d) | 289, 328, 340 | 336, 386, 394 | 746, 855, 916 |
| With rounds | 232, 290, 290 | 266, 328, 318 | 601, 755, 760 |
| And spans | 239, 298, 278 | 146, 191, 174 | 487, 642, 593 |
| And the rest | 245, 267, 272 | 146, 186, 202 | 502, 612, 622 |

The last row shows no gain, since this test has one near store and no scrubbing. With 1,665 frames a second, 333 streams, six stores and a delay of 25 ms, we played each build once.
The median transit was 5.7 s before, 2.8 s with spans, and 0.84 s with gathering. The machine's load differed between those plays.

On 32 quiet cores we played 12 s of 10,000 frames a second from 2,000 streams, with workers and no faults, three times each in turn.
Before, no play had ended after 45 s. After, all 120,000 frames were saved and had results, but the drill still failed: the median transit was 4.9, 5.1 and 4.9 s.
A frame cost 1.8 ms at the keepers, 1.3 at the stores, 0.6 at the workers, 0.55 at the buffers and 0.25 at the ledger. That was before results were batched.

## What we did not do

- **Send the bytes with the order.** That saves a round trip, but passes the link's queue and its cap by.
- **Drop the log's sync,** since a trailer lets a record be recovered. Syncs were a tenth of a store's time, which is too little to touch the disk's rules for.
- **Make a round wait for company.** A sender with a few frames in flight would slow down by that wait.
- **Encode messages by hand.** CBOR is about 30 µs of a frame's cost, of which we might save 25.
- **Batch the buffer's own steps.** A frame of a batch still has a goroutine there, and is admitted, pinned and given to custody by itself. That is about a third of the buffer's time.
- **Make hearing cheaper.** A keeper pays for each series in each answer, so with 2,000 slow streams nothing is shared. Its profile is flat: taking answers in is a quarter, summaries an eighth, and collection an eighth.
- Copies within a site, and a witness's reads before a drop, still go one by one.

**Wrong guesses.** We expected syncs to be the main cost. Goroutines, allocation and wake-ups were. We did not expect the scrubber in the profile at all.
At 1 MB we found little but bytes to pay for: copying cost 9.9 s/GB on the crowded machine, where the bare relay cost 5.8.

## All the batches together, against 8af883bb

This is `butterfly-lab bench` at 741a12bc, which also has [outputs by the batch](outputs-by-the-batch.md) and many frames a request. It ran in turn with 8af883bb, three times each, on 32 cores of an AMD EPYC with VAES that did nothing else. The figures are of the whole job.

| Frames | 8af883bb | Now | Aim |
|---|---|---|---|
| 4 kB, CPU ms a frame | 6.4, 6.1, 6.0 | 3.4, 2.5, 3.2 | 0.3, and at least under 1 |
| 4 kB, frames a second | 1,800, 1,900, 1,900 | 3,400, 3,800, 3,400 | 30,000 |
| 1 MB, CPU s/GB | 24.2, 23.7, 23.3 | 20.7, 20.8, 22.2 | 6 |
| 50 MB, CPU s/GB | 14.2, 9.7, 9.6 | 9.3, 8.5, 8.4 | 3.8 |
| A lone frame of 50 MB, ms | 167, 167, 189 | 157, 134, 143 | 120 |

**Every aim is missed.** The plays were short: 32 MB, 500 MB and 2 GB. Each build ran its own bench, and today's warms up first and keeps 512 small frames in flight where the old one kept 8. Both favour today's build.
