# Bug 952: too many frames a second cut the rate at which any were taken (open in part)

**The problem.** Offered four times what they could take, buffers took a quarter of their best rate, and most frames got no answer at all.

**How we measured.** One buffer of 30 MB had a core, four stores shared another, and the keepers shared a third with the sender. Disks were in memory, and there were no workers.
The sender offered 4,000 frames of 4 kB a second on 300 streams, over 6,000 connections that it had opened beforehand, and opened more four at a time. It gave a frame up after 10 s.
The figures are frames a second in the second half of 20 s. The builds took turns, on a busy machine, and a compiler ran beside the third pair.

| | Taken | Refused | No answer |
|---|---|---|---|
| Before | 277, 220, 458 | 521, 247, 683 | 976, 1,157, 283, with the rest still waiting |
| After | 652, 572, 606 | 2,595, 3,588, 3,385 | 0, 0, 0 |

**The causes.** Every waiting upload woke at each release, and summed the claims before it. Each refusal had a sync of its own. Each upload took 256 KiB, however small. And every request that waited made the sender open another connection.

**What we tried.**

1. A bound of 4,096 uploads, room for the front of the queue alone, one sync for many loss records, and blocks of 32 KiB. We expected that to do. It did not: 18 frames a second were taken in the end (one play, with the whole cluster on two cores).
   A dump showed 3,700 requests queued for the buffer's one lock, and the loop that frees room waiting its turn among them.
2. Refusals got a lock of their own, uploads without room ask for custody's lock one at a time, and the inventory is read under a shared lock. That gave the table. We did not time these three apart.

**Choices.** The bound is generous, because a disk may hang for eight seconds before its frames are relayed, and none of those may be refused. A sender with `?wait=` is never refused by it.
The door stays shut until half of the uploads have ended, so that the refusals are long ranges: every record and inventory costs as much as it has ranges.

**What is left.** While it was filling, either build took about 2,100 a second. A full buffer is far slower at passing frames on, which is the scheduler's matter, so 0.9 of the best rate is not reached here.
A sender that opens a connection for each waiting frame, with no limit, still collapsed after step 1, and was not tried again: its own core was full of handshakes, and a request cannot be refused before its handshake.

## With the new scheduler

`go test ./lab/load -bench Flood -rate 12000 -connections 6000 -cores 0/1-2/1-2` is that measurement, with a sender that opens connections as it needs them. Each row is one play.

| | Outcome |
|---|---|
| 12,000 offered a second | At best 3,600 taken a second. From 14 s on none was taken, and next to none answered |
| 8,000, with `runtime.Gosched` before each accept (not kept) | 1,400 to 3,600 taken and none refused, until the sender's own queue was 10 s old. Then about 50 |

In the first, handshakes took 41% of the buffer's core, and `put` 8%. The sender closes a connection whose request has timed out, and opens another. By reading, a full lobby also closes handshakes half way.
Slower accepts only move the queue to the sender. The buffer would have to refuse frames as soon as its processors are the limit, before the sender needs more connections.
We did not build that, since a machine that stalls for a moment must not refuse frames for it.

## The mend: overload's own work gets only spare time

Overload makes two kinds of work, handshakes and refusals, and Go's scheduler put the useful work behind thousands of each. A store's read then waits as long, which by our reading its site takes for a full link.
Package `leisure` gives the scheduler the priority that it lacks. Between small batches, it waits until the runtime counts few runnable goroutines, or for 20 ms. Nothing is refused because processors are busy, so a stall still costs no frame.

- Handshakes wait unanswered, which costs a quarter of the memory. Beyond 2,048, the port stops accepting, and the kernel keeps the rest. Only one that has waited a second is closed.
- The source with the fewest waiting goes first, and nodes have their own line. Of one source, the newest goes first.
- A full lobby closes connections in batches. Searching it for each newcomer took 19% of the buffer's time.

The stores shared one core, and the keepers another. The figures are frames a second, in each two seconds of the last ten, over three plays of 20 s.

| The buffer's cores; offered; connections | Taken | Refused | No answer |
|---|---|---|---|
| 2; 8,000; 6,000 | 635 to 1,787 | 6,076 to 12,751 | 0 |
| 2; 8,000; any number | 376 to 1,498 | 2,058 to 3,450 | 2,423 to 5,456 |
| 1; 6,000; any number | 424 to 1,614 | 0 to 1,669 | 3,639 to 5,488 |

Before, in six plays with 6,000 connections, a buffer of one core took none in the last two seconds. With any number it took 5 to 124. Those offered 8,000 or 12,000, and the keepers shared the stores' cores, so the two sets do not compare closely.

| What did not work | Why |
|---|---|
| A fixed pace of 512 handshakes a second for each processor | With the closings, they still took 45% of the core. On an idle machine it would let a cheap flood keep the detector out |
| Closing a flood's connections as they are accepted | Each is a failed frame, thousands a second. The stores shared the flood's address, and were kept out for 8 s |
| Having new uploads wait for spare time too | No more were taken, and the sender opened connections sooner |

**What is left is speed.** A sender with no bound on its connections still sees many of them fail, and knows that those frames were not acknowledged.
The rate is not yet 0.9 of the best, which is about 1,600 here. With 500 connections and no refusals, a full buffer also passes on only 560 to 1,040 a second.
The stores' profile shows copies between neighbours, so we suspect extra copies: a store that is short of processors does not say that it is busy.

**The test.** `scripts/known-bugs 952` is expected to fail. In its one play on three cores, a full buffer's rate fell from about 1,000 frames a second to under ten within 20 s.
Its sender shared two cores with the stores and keepers, and gives a frame up after 10 s, so that fall may be the sender's own queue. We did not trace it.

## The last fall, traced

We printed the buffer's state each second of that play, on a machine that was busy with other work. Over 2,000 handshakes waited throughout, so the sender never had the 4,096 uploads at which refusals begin. No frame was refused, and the rest queued in the sender.
Once that queue was 10 s old, each request was given up about when it was sent, which closes its connection. The rate fell from about 2,000 a second to about six, while the buffer emptied and stood all but idle, with five uploads or fewer. So the fall is the sender's queue, which the rationing of handshakes lets grow.

| What we tried, in one play each | Outcome |
|---|---|
| [The lobby no longer counts frames' bodies](bug-3781-first-frames-close-each-others-connections.md) (kept) | The same fall, at 18 s |
| A frame does not wait for room while its machine has over 256 handshakes waiting (not kept) | Refusals began at 12 s, and the fall came at 14. Neither end could answer or ask 6,000 times a second |

That rule may still help where the processors can refuse at the offered rate. It needs a quiet machine to tell.
