# Slow connections look like a full link

**Problem.** The drills use frames of a megabyte or so. On the testbed, with 50 MB frames, four and sixteen buffers sent their first copies and almost nothing else: 53 to 55% of what was due,
for the whole minute. [The record](first-version-at-scale.md#buffers-at-their-true-rate) has the runs.

**Cause.** [The gate's](backfill.md) window is the link's recent rate times 200 ms, at this distance, and a large transfer weighs 12 MB. So if connections move less than 60 MB/s each, the transfers
under way outweigh the window however idle the link is. First copies never wait, and once each takes over a second there are always some under way. Nothing else then starts, the rate never rises, and the
window never grows. Those runs' first copies moved at 25 MB/s, on busy machines with small socket buffers.

Two cheap experiments showed it. In a model of sixteen buffers (`TestSlowConnectionsAreNotTakenForAFullLink`) exactly half the bytes arrived, at 10, 25 and 40 MB/s a connection. And a drill with 4 MB frames, an uncapped link and
send buffers cut to 200 kB left 1.2 of its 1.9 GB at one site.

## Options
Twenty transfers that each get a twentieth of a full link, and twenty that are each slow on an empty one, give the gate the same reports.

| Option | Outcome |
|---|---|
| Weigh a transfer at 4 MB, not 12 | Tried on the testbed: 55% in place of 53%. It only moves the threshold, and triples what is let in during a sag |
| Weigh it by its measured speed | [Tried earlier](backfill.md#what-went-wrong-on-the-way): on a full link more transfers make each slower, which admits more. Live p99 17 s |
| Widen while round trips show no queue | Not built. A policer or a shallow router has no queue to show, and a busy machine shows one that the link does not have |
| Tell sites to use large socket buffers | [We do](../deploy/sysctl), but loss and busy machines slow a connection too |
| **Admit a quarter more for a second, and keep that if a tenth more arrives** | The model carries everything from 10 to 80 MB/s a connection. The drill's 1.2 GB at one site became 0.17 |

The trial asks the very question, needs no knowledge of the network, and is one small state machine, `stretch`. It runs only while something has been kept waiting for a whole second.

## What went wrong on the way
The danger is the opposite case: the link really is full, and first copies need nearly all of it. The model sags to 1.2 times what they need; with no trials at all and fast connections, the slowest takes 2.7 s.

1. **Trials took the credit for a rising rate.** After a start or a sag the rate climbs by itself, so every trial won, and a live frame found 550 ms ahead of it in place of 350. A trial now waits for a steady rate, though not for ever.
2. **Lost trials ran away: first copies took 29 s.** What a trial lets in stays under way and slows the rest. The next trial began from that larger weight, and so on. A retry now goes only 5% beyond the one that lost, twelve seconds later.
3. **Wrong guess: take the stretch back faster after a loss.** It changed nothing. The harm was in three trials soon after one another, as the sag began.
4. **Fading the stretch all the time** let it sink below what slow connections need, again and again, with six seconds of backlog each time. It is left alone while it is just enough.
5. **On a real full link, one second's trial was won by chance.** It now [lasts five](half-links.md).

## What it costs
In that sag the slowest first copy now takes 3.9 s with fast connections, and 4.7 s with slow ones. corbel-sag.yaml caught up in 181 s, as before; its live transit p99 meanwhile was 2.0 s, against 1.65 to 1.86 (one run, at a load of 90).

## A second fault that fed the first
A frame that was not at both sites after two seconds got an extra copy. At 25 MB/s a 50 MB frame needs those two seconds just to cross, so every frame got one, which doubled the work of stores that were already the bottleneck.
The two seconds now begin after the time that the frame's bytes need.

## Back on the testbed
With both fixes, the two shapes that had failed ran at the full rate, with default socket buffers as before: four buffers, and sixteen, which sent 4,806 MB/s in place of 2,592. The machines were not the same ones,
and the two fixes were not tried apart. **A wrong guess:** that large socket buffers could only help. They cut transit from 1.2 to 0.8 s, but 13 to 20% of the bytes were sent twice, and the one run that failed had them.

## One slow buffer
**Problem.** A later run of four buffers failed at 77%. One machine could send only 256 MB/s, and two other buffers fell behind with it. Capping one of four good machines at 265 MB/s did the same: 85%, where they had made 103%.

**Cause.** A trace of every fetch showed it. The gate guards the site's link, and nothing guarded the buffer's own. The slow buffer was granted every second copy, so it had 30 to 60 transfers open in place of 6,
at some 5 MB/s each. Each weighed 12 MB, so they filled both windows, and for seconds on end the other buffers' second copies all but stopped. Its own first copies took 10 s.
**Wrong guesses:** that the stretch admitted too much, when its trials were what let the others catch up; and that the bursts of failed fetches were a cause. None had begun: they were orders withdrawn as they waited at the gate.

| Option | Outcome |
|---|---|
| The gate shares its window among sources | Not built. The slow buffer would still take all spare room, and slow its own first copies |
| Bound a buffer's second copies in flight | Not built. Any bound low enough would starve slow connections, as above |
| **Past 300 MB in flight to a site, that site fetches second copies from the other** | 101%, on the same machines. The slow buffer had 12 transfers open, and transit p99 fell from 9.2 to 3.5 s |

That is two seconds of a buffer's true rate. A frame still enters each site once. If such a fetch fails, the buffer sends the copy itself, since the sites may be cut off from each other.

**What went wrong.** The first version, `ea5f8c8`, refused frames in four seeds of `TestFullBuffersOnShortLinks`, all with one link at a tenth: pinned frames were left to come from that site. A crowded buffer now sends all its copies itself.

**In a sag** the bound is reached too. Corbel's four stores were capped at 90 MB/s each for 30 s, once [before](scale/4-buffers-sag-before.json) and once [after](scale/4-buffers-sag.json), at `ea5f8c8`.
Both passed. Catch-up took 21 s in place of 29, and transit p99 was 7.7 s in place of 15.5, but the worst added wait was 21 s in place of 12. Transit p99 during catch-up was poor in both, 14 and 19 s.

**Still open.** A buffer that is both slow and over half full can fill the windows as before. So can a slow one with small frames, which never reaches the bound. Neither was run, nor were the machines of the 77% run tried again.
