# Bug 303: the window starved itself on slow connections

**How it showed.** With no fault, and connections on which a frame takes over 0.6 s, frames were refused beside idle links.

**Cause.** The window is 0.6 s of the rate, and a copy wanted its whole size of it. A copy that takes longer used up more of the window than its rate added, so the window shrank until one copy crossed at a time.

**Fix.** A copy that its connections cannot carry in 0.6 s wants only what they carry in 0.2 s, and a source wants no more copies than it has connections for.
This goes by the quickest connection ever seen, which is doubted only while first copies are late. A full link slows every connection, and must not let ever more copies in for that.

**Test.** `TestSlowConnections` with frames of 50 MB failed before the fix.

**Cost.** A site whose stores have only ever seen a full link takes its connections for slow, and lets more large copies cross at once. Each report and each grant has one more field.
Connections that become many times slower for good are noticed only over minutes.

**What failed.** Limiting every copy to 0.2 s of its connections. After a cold start on a small link that split the link among three frames, and a full buffer freed its room in lumps.

Having each store go by its own connections. One that began to fetch while another filled the link saw only slow ones. It let in several copies, each of which crawled, and a full buffer
refused a frame in 2 of 40 seeds of `random-20814.json`. Stores now tell their keeper of their quickest connection, and go by the site's. None of those 40 seeds fails, nor of `random-1259.json`.
`TestAStoreThatStartsOnAFullLinkGoesByItsSitesQuickestConnection` keeps the cause.

## It came back on busy machines

A drill with connections of 0.22 MB/s and frames of 4 MB failed in one of two plays on eight cores: frames were saved 75 s late.

**A wrong guess.** We had blamed [trial 17](../scheduler.md#a-second-round), in which late answers pass for a queue. A trace of the keeper showed no queue and no limit.
The quickest connection's depth was 145 to 230 kB, where the truth is 59. So every copy wanted three or four times too much, and the first bug was back.

**Cause.** That depth was the greatest of all single pieces' figures. A store that has waited for a processor reads several pieces at once, which makes the last seem quick.
The figure was then multiplied by a round trip that the same wait had lengthened.

Each row adds one change. The model is that of `internal/link`'s tests, and its figure is the link's use.

| Change | Measured by | Before | After |
|---|---|---|---|
| A connection counts for at most twice its pace since it was last idle, at the least round trip | The quickest's depth in the drill | 145 to 230 kB | under 120 kB |
| A source sends its kernel's round trip with each piece | The model, with answers 15 to 45 ms late | 0.51 | 0.99 |
| A full window that brings less than it did is probed, and stretched if that brings more | The model, with connections that turn 20 times slower | 0.19 | 0.90 |
| | The model, with one quick source among 39 slow ones | 0.63 | 0.89 |
| A step of the queue's limit waits for the queue too, in place of the rule for a queue that drains | The model, with one slow source | 0.68 | 0.93 |

The drill now passes on five cores, and so do two sevenths of it on three full cores, which had failed. Two outages in turn with little to spare passed too, with a link use of 0.94.

[The testbed](../twelve-gigabytes.md) later gave every full window a trial. The stretch replaces the doubt, which took minutes, and which also lowered the figure in a long sag.
[Bug 808](bug-808-a-dead-stores-connection-counts.md)'s two tests named the doubt. Their successor is `TestConnectionsThatTurnSlowStillFillTheLink`, in which the keeper never forgets the quick connection.
`TestBusyMachinesAreNotTakenForAFullLink` now uses the whole model, since its own had no kernel. Its lateness and its limits are the same.

**What failed.**
- Going by the pace alone, which gives the true 59 kB. Connections that share a small link then pass for slow, and `full-buffers-613.json` refused a frame late in 2 of 6 seeds.
  On a link that drops packets, 130 connections then sent at once in place of 60, and live p99 was 2.8 to 4.6 s in place of 2.2 to 2.4.
  The old figure's optimism is what thins them out. With it, three seeds give 2.4 to 2.9 s.
- Probing only after eight beats of unbroken fall. With one quick source the rate wanders and does not fall, and the use stayed at 0.75.
- The kernel's round trip alone. It gives far more samples, so the limit shrank again before its last change could show, and swung between 15 and 90 MB. The last row mends that.
