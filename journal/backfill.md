# Backfill: one window for the whole link

**Problem.** After an outage a site owes hours of frames, and its link has half the data rate to spare. Backfill must take all of
that and none of the rest. The senders are 80 buffers and the other site's stores, the receivers are all our stores, no router
ranks packets, and nobody knows the capacity. The same ranking must let first copies beat second ones when both links are short.

**Choice.** Stores ask one gate before they fetch. It admits in class order until a window is on its way, and the window is a few
round trips at the best recent rate. Backfill is admitted as the live burst *drains*, not after it, so the link is never idle.

## The rivals

All were built (`fd8fbd1`, measured at `d0b4453`, removed in `1f6e592`). The scenario is corbel-sag with a 100 s sag: skewed streams, 12 MB/s on an 18 MB/s link,
0.1% loss. Three runs each, two or three drills to an 8-core testbed machine. The ideal sender catches up in 91 s; the live transit's p99 is 1.0 s when nothing is wrong.

| Backfill is admitted | Catch-up, s | Live transit p99 meanwhile, s | WAN bytes a byte |
|---|---|---|---|
| greedily (the control) | 160, 167, 177 | 118, 119, 120 | 2.14-2.17 |
| only between live frames | 160, 162, 162 | **1.85, 1.85, 1.92** | 2.10 |
| at a site-wide rate that follows live delay | 156, 156, 156 | 2.04, 2.12, 2.22 | 2.10 |
| by the window, whole frames | 119, 119, 120 | 2.28, 2.44, 2.57 | 2.10 |
| **by the window, in pieces** (`4348a98`; twelve settings, one run each) | **112 to 124** | 1.58 to 2.43 | 2.10 |

The run ends 150 s after the sag, so the first three caught up only because the detector stopped. Greedy backfill made live frames so late that their buffers shed
them, and they joined the end of the queue. Granting between frames waits for the slowest live transfer while the link idles, and then a round trip more. The rate
controller was tuned only once, and backs off at every slow frame, whatever slowed it; a better one may exist.

## What went wrong on the way

1. **The order of classes.** We began with pinned frames ahead of other live ones, since they free pins. But after an outage the pins are a three-second
   queue, which made the next several seconds of frames late too: live p99 4.6 s in site-dark. Now a second copy that is over two seconds old is *late*, pinned or not,
   and goes behind live ones and before backfill: 2.5 s. It costs nothing in frames saved, because a link carries as many frames either way, and each one that arrives is saved.
2. **Wrong guess: slow transfers hog the window.** We weighed each transfer by its measured speed, so that a slow one left room for more. The link went from 17.4 to 17.65 MB/s, and the
   live p99 from 2.6 s to 17 s and beyond: more transfers make each slower, which admits more.
3. **Wrong guess: CUBIC would be gentler.** It was: the link carried 14.6 MB/s.
4. **The real cause** showed in `ss -ti`: 15% of a buffer's packets were retransmissions, with a hundred timeouts a minute. Each pooled BBR connection remembers the rate at which it once had the link
   to itself, and several whole frames at once overflowed the queue; a 300 kB frame then sat out a lost retransmission for two seconds. So backfill now comes in pieces of an eighth of the window,
   one after another through the resume path that already existed, and the window follows the measured round trip. That also removed a constant that was only right for 50 ms.

## Limits

The ideal sender that catch-up is compared with sends oldest first, and may leave the last five seconds of frames behind. One that puts live frames first cannot: on corbel-sag a perfect
one scores about 1.07. Headers and control traffic take another 1% of the link, which is 4% of what is spare.

If the readout's own uplink is the bottleneck, second copies wait at the gate ahead of backfill that could have come from the other site. That is safe and not optimal.

## Where it stands

With a window of three round trips and two reports, three runs each of the unchanged scenarios:

| | Catch-up, s | The link allows | Ratio (aim: 1.15) | Live transit p99 (steady: 0.95-0.99 s) |
|---|---|---|---|---|
| site-dark | 291, 291, 293 | 262 | 1.11-1.12 | 1.73, 1.92, 1.95 s |
| corbel-sag | 181, 182, 183 | 151 | **1.20-1.21** | 1.65, 1.79, 1.86 s |

corbel-sag misses. Its detector stops 180 s after the sag, so a longer run would score a little worse still. By arithmetic from the rates at the gate, 0.07 is the head start above, about 0.05 is
debt run up because the sagging link carried 6.9 MB/s of frames and not 7.14, and the rest is a link that is 98% busy afterwards, which is 93% of its spare. Wider windows bought
2 to 4% of catch-up and cost the live frames a few tenths of a second. We kept the live frames.
