# Naming what limits the cluster

**Problem.** A store that was stopped nine tenths of the time was named in none of 111 looks at the status. A site that fell behind got one piece of advice, whatever the cause: call the network's operators, or else look at the keepers. Two plays at full size had failed without saying why.

## Where the figures come from

| Option | Outcome |
|---|---|
| Each buffer reports the speeds by which it chooses stores | Not built. A buffer leaves a slow store after one or two orders, and its figure then fades, so there would be little to report. It is a ratio with no cause, and 240 buffers' opinions would need a vote |
| Time every copy in every stage | Not built. It adds work to each frame's path, and shows nothing of a copy that never ends |
| **Each machine looks at its own queue every 220 ms** | Chosen. It notes the oldest frame's age, and what the queue waits for: its disk, its network, credit or its source. Those are the tests by which the store's queue itself holds copies back. The averages ride on the answers that keepers get anyway |

One figure is not the scheduler's: how late the look itself wakes. A stopped store gets no frames, so nothing else goes on showing it. The interval is 220 ms because one of 200 would always wake in the running part of a processor's quota.

For workers the verdict repeats the dispatcher's own finding. It asks for two slow tasks in a row or a slow transfer, since one long frame marks a worker for minutes.

## The rules

These are the shares of the time for which a store waited, in the simulation with 12 streams of 50 MB and four stores a site.

| | Disk | Network | Credit | Source | Mean age of the oldest copy |
|---|---|---|---|---|---|
| Sound, links of 1.5 | 0 | 0 | 0.2 | 0.7 | 0.4 s |
| A sag, or a catch-up | 0 | 0 | 1.0 | 0 | 0.7 to 4 s |
| All disks at the data rate | 1.0 | 0 | 0 | 0 | 3 to 6 s |
| All stores' networks at 1.7 | 0 | 1.0 | 0 | 0 | 1 s, and it keeps up |
| All uplinks at 0.9, after 30 s | 0 | 0 | 0.1 | 0.9 | 8 s |
| One disk at a tenth | 0.3 | 0 | 0.1 | 0.3 | 0.5 to 1.7 s |

So a site that is late is limited by what takes over half of its stores' time. A machine is slow if a figure is over twice its peers' median, and above it by half a second or a fifth of the time. It is named after ten such seconds in 32. With 720 buffers and stores that costs a keeper under a millisecond a second (`BenchmarkLimits`).

## Wrong guesses

- **That a full link always shows as a wait for credit.** In one play of a sag the link went unnamed from 48 s on. Stores that wait for their sources now count too, if the link carries four fifths of its measured rate and the buffers are on time.
- **That a slow store has old copies.** Buffers avoid it, so its mean age was hardly above the others'. Its age now fades slowly while it gets no frames, and its disk's rate is compared directly.
- **That an old copy is its store's fault.** A cut of the readout had one store at each site named for 40 s. A copy counts only while bytes are on their way, and a store must be twice as late as the buffer that it waits for.
- **That late buffers mean short uplinks.** Two sagging links make them late too. Naming the buffers first was wrong throughout those plays, whereas naming the links first is wrong for the first 15 to 60 s of short uplinks. The links come first.
- **That the measured rate is the link's.** It follows whatever arrives. In a drill, one buffer with a slow network had both links named for 20 s. Beside a slow buffer or store, a link is now named only if its queue shows as delay.
- **That a slow store's copies grow ever older.** Once buffers moved crawling copies away, the mean age at a store with a thirtieth of the usual network stopped at 1.1 to 1.5 s, against 0.4 s. The first rule, twice the median *plus* half a second, missed it. That store also waited for credit half of the time, so only the whole site's wait for credit now excuses a store.
- **That a machine's latest symptom is its fault.** In a drill, a store with a slow network was said to have a slow disk, and a buffer with one a slow sender. The commonest finding now counts, and a disk is blamed only for the part of the age that was spent waiting for it.
- **That a window which is kept small proves a queue.** The limit stays after the queue has gone, and two links were named for 30 s beside a starved buffer. The link must also carry four fifths of its measured rate.
- **That the dispatcher knows every slow worker.** It compares only the workers of one keeper, and a drill with one worker at each keeper named none. Such a worker is now compared with the usual time, unless over half of all workers are slow. The dispatcher still gives it frames.

## Among many machines (bug 6483)

On 83 and on 500 hosts [the verdict did badly](a-thousand-machines.md), in three ways.

**Any slow machine hid a full link,** and among hundreds one is always slow. Slow machines now excuse a site's waiting only if their queues could hold its overdue frames. These are the answers that named the link, of 46, in a simulated sag of a link that drops packets and shows no delay. There are four buffers and four stores a site, which is the hard case, since one machine is a quarter of them.

| Slow machines excuse the link | Beside a short uplink | Beside a stopped store |
|---|---|---|
| If their queues are half of the overdue frames | 14 | 0 |
| **The same, but a wait for credit needs all of them, and a store counts only with what it has beyond its peers** | 46 | 39 |

A slow buffer counts with its whole queue. Its excess would be the wrong figure: while one site lags, every buffer keeps its frames, and the other site's link would be blamed for the slow buffer's.

**Up to ten machines were listed at once.** More than three of one group are now one entry, which names the most constant and counts the rest. To compare each machine with its ninth decile was rejected, since a third of the buffers could then starve with nothing named.

**A dark site's keepers called its stores slow.** A store that gets nothing remembers its last delay for minutes, and the cut had caught each at another moment. A keeper that hears no buffer now forgets what it had found of stores.

We simulated the testbed's story once, with 24 buffers of which five had short uplinks, and 12 stores a site. The five were one entry. Corbel's link was named from 14 s into its sag, and from 4 s after its cut. The dark site's keeper named nothing. None of this has been played on many machines.

## Keepers do not agree to the second

A test found a stopped store in one keeper's answer, and not in the next, which was another keeper's. That was eleven seconds after the stops began. We asked all four keepers twice a second through a minute of such stops. Each named the store after about 11 s, within one look of the others, and none dropped it until the frames had stopped for 10 s. So nothing flickers, but each keeper counts its own ten samples. The test now goes on stopping the store until each question has its answer.

## What it cannot tell

Before the change in [a-short-uplink.md](a-short-uplink.md), uplinks that were all short had the stores wait for credit four fifths of the time for 15 to 60 s, while each site took under half of the data rate and its link had room for three times that. The window had followed what the buffers gave. The verdict calls such a state `link`, since the measured rate has followed the window down. `window` has been seen only for some seconds after a cut, and once wrongly as a sag began, when the measured rate had yet to fall.
