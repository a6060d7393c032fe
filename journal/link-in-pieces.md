# The link as one queue of pieces

**The problem.** With frames of the true 50 MB, a returning site's debt hardly shrank while the detector ran. In slow-connections.yaml, which is that size in miniature, the gate used 0.71 of the link,
and live frames waited 128 s at p99. The gate fetched each frame over one connection, and guessed the bytes in flight from weights. Twenty slow connections and a full link looked the same to it,
so it had gathered trials, stretches and eight classes.

**The design** is in [docs/links.md](../docs/links.md). Stores ask for pieces, so what is in flight is known in real bytes. A keeper hands out a window as standing credit. The window follows the link's queue.

Unless it says otherwise, each figure below is one play of a shortened scenario on a testbed machine of eight slow cores. They chose between options, and are not results.

## How large the window should be

| Option | Short slow-connections: link use, live p99 while catching up | |
|---|---|---|
| Three round trips of the best recent rate, as BBR and the gate do | 0.92, 8.8 s | Built, but overwritten before it was committed. It is as good while every source is quick, but one slow machine then holds the whole window for good |
| **Follow the queue's delay, as LEDBAT does** | 0.93, 8.5 s | Chosen. The same draft; the later fixes below took its p99 to 2.6 s |

| The queue's target, in a short corbel-sag | Window | Live p50; p99 while catching up | Link use |
|---|---|---|---|
| 20 ms | 2.5 MB | 0.64 s; 6.0 s | 0.96 |
| **10 ms** | 1.7 MB | 0.52 s; 2.0 s | 0.95 |
| 20 ms, with 12 pieces to a window and not 48 | 3.5 MB | 0.60 s; 4.3 s | 0.95 |
| 20 ms, with CUBIC | 2.3 MB | 0.63 s; 4.2 s | 0.96 |

A larger window bought no link, and cost the live frames. CUBIC was no better than BBR with small frames, and worse with 50 MB ones (live p50 2.0 s against 1.2).

## What went wrong on the way

1. **Wrong guess: live and late copies can be one rank, newest first.** It needs no timer. But the frames that close just after a site returns are then overtaken by every later one, and waited 8 to 17 s. Live copies now go oldest first, and become late after two seconds.
2. **A frame that its buffer let go joined the end of the debt.** That was the first version's 75 s. Repair now fetches a stream's newest eight frames ahead of older ones.
3. **One broken connection failed the whole copy.** With dozens of connections to a frame, the simulation's lossy network failed nearly every one, and buffers refused frames. A broken piece is now asked for again.
4. **Wrong guess: finish whatever has begun.** A store spends leftover credit on its next copy, which then outranked older frames at other stores. The order became round-robin, and the fullest buffer waited longest. Now only late copies are finished first.
5. **A slow source looks like a full link**, if it is the only one being asked. In the package's model, first copies from a machine of 10 MB/s held a link of 200 MB/s to 0.05. A ping to the other site now shows that the link has room.
6. **A link that queues each connection apart shows no delay at all.** The simulation's links are such, and so is a router with fair queueing. The window grew to its ceiling, every request became overdue, and the link went a fifth idle.
   A lower ceiling mends that, but then a slow source is never overdue. So *overdue* is now relative to the quickest recent request, and one probe a beat makes sure that there is one.
   We also tried giving the simulation's links a shared queue. It did not help, and the simulation is unchanged.
7. **A limit of requests for each source, raised and lowered as TCP does its window, collapsed** whenever many became overdue together, or one did while few were under way. Three variants failed. A source now gets no request while most of its requests are overdue, and there is no limit to learn.
8. **Keeping leftover credit from worse ranks** made live frames quicker in the model, but cost 3 to 8% of the link. It was not kept.
9. **On busy machines the delay is never short,** and the window shrank to nothing. It now holds at least 1.7 round trips and reports of the latest rate, and a step needs four samples.
10. **Wrong guess: refusals on very slow links were the smallest window's fault.** Three of 400 random schedules and two old bugs' broke promise 6, on links of 0.12 MB/s. Printing each store's queue twice a second showed two other causes.
    A keeper that took over began with a window of 2 MiB, which is 17 s of such a link, and nothing can call those bytes back. And pieces that share a link fairly all arrive in the same quarter of a second, which read as several times the link's rate and raised the window's ceiling.
    The window now starts at 256 KiB, a new keeper inherits the stores' last one, and a rate is taken over no less time than a piece took. All 400 and the old bugs then passed.
11. **An independent review found a hang that no test had met.** A store whose memory for pieces was full asked for nothing, not even the broken piece that all the others were waiting behind.

`TestFullBuffersOnShortLinks`, 32 schedules, tells the story in refused frames, and late ones among them. The plain sender has about 350 and 4.

| | Refused | Late |
|---|---|---|
| After 3 and 4, with an eighth of a buffer in flight | 357 | 29 |
| A quarter in flight | 342 | 20 |
| That, and moving a slow first copy to the other site in place of rescuing it (not kept) | 358 | 35 |
| A quarter in flight, and 6 and 7 | 313 | 5 |

Those 32 schedules misled us. Over more, with a wait for room of four seconds in place of two:

| | Schedules | Refused, and late | The plain sender's |
|---|---|---|---|
| The gate, waiting two seconds | 450 | 4,742 and 55 | 4,793 and 25 |
| After 10 | 315 | 3,303 and 12 | 3,304 and 18 |
| Room is given in the order of arrival, and a frame waits two seconds once a site is back | 450 | 4,168 and 14 | 4,834 and 26 |

**The comparison flatters us.** The plain sender does not wait at all, so waiting borrows room that it lacks. With a wait of two seconds it once refused 4,521 and 7 late ([full buffers](full-buffers.md)).
We have not given it four, and expect that it would then refuse fewer late than we do. The longer wait does save frames, but it is one more timer, and that shortfall is still open.

## Results

| One run each | The gate: link use, live p99 while catching up | Pieces |
|---|---|---|
| slow-connections | 0.71, 128 s | 0.96, 2.0 s |
| corbel-sag | | 0.99, 1.3 s |
| site-dark | | 0.67, 1.4 s. Its catch-up took 1.10 of what the link allows, which does not fit that link use; we have not found why |
| big-frames | about 0.7, 75 s | 0.57, 63 s on a quiet machine; 0.61 to 0.69 and 38 to 48 s in earlier drafts on a busy one |

**big-frames.yaml, for which all this was done, passes but is hardly better.** Its debt still waits for the detector to stop. Only afterwards did we run `TestMachineCarriesScenario` on it at full length:
plain TCP got 0.72 to 0.75 of the emulated links, and live frames with their outputs need about 0.7. So that machine's rig cannot show a catch-up, and Butterfly got less than plain TCP even so. Mend the rig first, or use separate machines.

## What is left

- When all of a copy's connections break at once, that counts as many breaks, and the copy fails. It is then ordered again and resumed.
- Overdue requests are bounded for each source, and not for the site.
- The package's model demands a link use of 0.95, where the gate's demanded 0.98 and a bound on the queue. The store's side has no unit test; the simulation and the drills cover it.
- A frame is not forwarded while it is arriving, and orders are not batched.

## What it costs

The new code is larger than the gate and the store's side of it: about 1,200 lines against 600. We had expected it to be smaller. It has fewer special cases, but it also does what the gate left to one TCP connection: striping, reordering and batching.

It also costs CPU, which we measured too late to mend. These are three alternating runs of the benchmark on an idle machine, 5 GB each, with every frame read back.

| CPU s/GB (and the median over the floor) | 50 MB frames | 1 MB frames |
|---|---|---|
| `58c55f6`, with the gate | 7.66, 6.75, 7.03 (1.15) | 9.50, 9.40, 9.74 (1.53) |
| `4a9b1e3`, with pieces and all else that came between | 10.94, 10.56, 10.74 (1.77) | 12.54, 13.98, 13.75 (1.99) |
| The baseline `9644c20`, on another machine | 9.44, 9.16, 9.06 (1.48) | 14.41, 13.38, 13.21 (2.05) |
| `4a9b1e3` beside it | 11.78, 10.23, 10.60 (1.76) | 14.06, 13.15, 13.50 (2.01) |

With 50 MB frames the buffer rose from 3.0 to 4.8 s/GB and the stores from 2.8 to 4.4, and a store's memory from 55 MiB to about 490. The commit just before the link, `6159776`, costs 7.10, 7.51 and 7.31 beside 7.59, 7.26 and 7.14 for `58c55f6` (3 GB of 50 MB frames), so the link is the cause.
A profile shows no one hot spot, but `memmove` is a fifth of the buffer and nearly a third of the store. A piece is copied into memory and again into the disk's writer; our guess is that it has left the cache by then.
