# Senders share a stream among its buffers by measured speed (bug 5001)

## The problem

A sender left a buffer only on silence or an error. A buffer whose card ran at 0.3 to 0.8 of its stream's rate gave neither, so the sender's memory filled, and a tester lost 4 to 55 frames of 300 beside an idle standby. A dead card lost none.
Nor could a stream be larger than one buffer.

## The rule

[internal/pacing](../internal/flow/pacing/pacing.go) has it, and the simulation's detector calls the same code. Python and C++ have copies, and [one suite](../python/tests/test_sharing.py) plays them all.
[The readout's page](../docs/readout.md#slow-buffers-and-large-streams) states it for users.

A sender times each frame from its offer until a second machine has it. That one figure covers the card in both directions, the disk and the processors. A late frame's time, divided by the bytes that the buffer had to move for it, is the buffer's speed.
A new frame goes where it should be safe first. Three constants remain:

| | Why |
|---|---|
| A frame is late after 2 s, and a buffer with no late frame counts as instant | A healthy buffer always has frames in flight and an idle standby has none, so a bare comparison would scatter every stream. The 2 s are those after which a sender already spoke of an outage |
| A standby must be twice as quick | When the sites are slow, every buffer is late by the same time. Without this, such a stream would be spread for no gain |
| A late buffer is tried again after five times its last frame's time | That bounds the share of time that trials take, whether frames have 1 kB or 2 GB |

A frame's time grows only while its buffer says that it still has it alone. So a sender that is itself held up, for instance by a silent buffer, blames no other.

An outage is no buffer's fault, so frames are not timed while no store answers. `Butterfly-Sites: taking` could not show that: a very slow uplink finishes no frame for seconds, and looked like an outage. So a buffer now also says `Butterfly-Stores: heard`.

## What failed

**The first rule saw nothing when the card was slow inwards.** With four connections and small frames, each upload at 0.3 of the rate took 1.3 s, and so was never late. The frames waited in the sender's queue instead.
Three buffers at 0.45 each gave a worst wait of 24.6 s, the same as one alone. Two of the eight first cases failed.

Adding the queue's time to the frame's was rejected on paper: the standby that clears the queue would look late too, and only one buffer at a time would be used.
So a frame that has waited 2 s in the queue goes to the buffer with the fewest uploads. That needs no estimate, since each buffer frees connections as fast as it reads. Both cases then passed, but for the Go program that uploads one frame at a time, which cannot use three buffers at once.
Go's `Sender` has no queue. It measures how long a caller that sends one frame at a time has been held back, and a caller with a pool of goroutines says so in `SendQueued`.

**A slow uplink kept getting frames.** In the simulation, with one uplink at 0.3, transit was 46.5 s at p99.
The first guess was that the catch-up after an outage was excused from the timing, since a very slow uplink reports a backlog just as an outage does. That excuse was deleted, but p99 was then 57.5 s.
The gain came from the frames that were offered twice. By reading, a store that has begun to fetch a frame from the slow buffer goes on with that, so the frame was late at the healthy standby too, and the standby took the blame.
So a second offer is not timed, and a buffer whose last frame was late gets none. These two together gave 7.3 s, and were not measured apart.

**Second offers then swamped a stream that needs three buffers.** With three stand-ins at 0.45 of its rate, a buffer looked quick after its first frame, and was given all the late ones.

| Second offers | Worst wait | Offers for 200 frames |
|---|---|---|
| Their uploads are timed | Up to 15.3 s | |
| They are not timed | 11.1 to 11.5 s | 302 |
| They also need a queue that has not grown since the buffer's last frame | 4.5 to 4.6 s | 238 |

**A standby that carried the stream looked as if its queue grew (bug 6290).** In one play of the suite, a frame stayed with an uplink at 0.01 and would have taken 208 s.
A sender asks its buffers in turn, and it made second offers straight after the slow buffer's answer. The standby's queue then still counted every frame since the sweep before, although the sites had them all.
With a steady stream, that count is the same in each sweep, and the condition on the queue needs it to be lower. So a second offer needed luck: a sweep with one frame fewer, or one that asked the standby first.
Second offers now come after all buffers have been asked. The one that has held a frame longest is asked first, or frames would pile up at the standby again while a slow buffer answers.
The rule itself is unchanged. Allowing the queue some growth would have needed a new constant.

## Options that were not built

| | Why not |
|---|---|
| Turn away when a share of the memory is used | It ends the loss, but a stream of small frames would wait minutes first |
| Break off a slow upload | The senders promise not to, and with no history a slow card looks like a large frame. Slow uploads stop counting against the connections instead |
| Have each buffer report its delay | It would spare the trial frames. But it cannot see the sender's path to it, so both measures would be needed |
| Python and C++ start `butterfly send` as a child | The rule would be written once. It was not measured |

## The status

A stream that its own buffer shares with standbys gives no warning. The warning comes when that buffer is down, or has taken none of the stream's frames for 10 s.

## Figures

Each is a single play, on busy cores. The simulation's are `TestSweepPoint` with `outage=60,after=40,standby=1`: four buffers of three streams, and 1,440 frames of 50 MB. Three buffers can send three times their rate.

| The fourth's uplink, in the simulation | Frames that a standby saved | Refused | Transit to each site at p99; worst |
|---|---|---|---|
| 3 (an earlier form of the rule) | 0 | 0 | 1.5 s; 1.8 s |
| 0.7 (before the condition on the queue) | 299 | 0 | 6.6 s; 12.4 s |
| 0.3 | 334 | 0 | 7.8 s; 21.8 s |

Real processes, with a network namespace each and the Python sender, sent three frames of 2 MB a second with memory for 14 s. These plays came before the changes to second offers.

| The stream's own buffer | Frames lost | Most memory used | Offers to it; to the standby |
|---|---|---|---|
| Card at 0.6, the tester's script | 0 of 300 | | |
| Card at 0.3 | 0 of 120 | 3.0 s | 7; 119 |
| Card at 0.05 | 0 of 120 | 2.7 s | 4; 119 |
| Running for 20 ms in every 620, as if short of CPU | 0 of 120 | 4.0 s | 12; 120 |
| Healthy | 0 of 120 | 1.0 s | all; 0 |

**The aim of 3 s at p99 is not reached.** Finding that a buffer is slow takes 2 s, and a store does not give up a fetch from a slow buffer for a quick one. A slow disk and frames of 2 GB were not played.
