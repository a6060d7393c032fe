# A review of the log of events and of max_rate

All of this was played on real processes, from `butterfly up` with three keepers a site, on a machine with a load of about 300.

## What broke

- **A capped site's verdict blamed the wrong thing. This is mended.** With Corbel held to 2 MB/s, the status said that its link, or its window, was the limit, and to call the network's operators. It now names `max_rate` while the site takes over four fifths of it and the cap is not yielding.
- **[Bug 6820](bugs/bug-6820-frames-that-come-after-all-leave-no-event.md), since mended.** Lost frames that came after all left no event.

## Seen, and left

- With both sites capped below the data rate and buffers of 4 to 16 s, the alarm "Buffers are filling up" takes turns with the cap's warning. Its forecast does not know that the cap will yield. A control with no cap had no alarm.
- A site that was paused for half a minute during its maintenance left no verdict in the other site's log, and the maintenance itself is no event.
- `max_rate` refuses `2GB/s`, although the status prints it so. It also refuses `10Gbit/s`, `10Gb`, `0` and a wrong site, each with its line.
- A count of 0 is left out of an event's JSON. The manual now says so. `?cursor=` in place of `?after=` is ignored, and lists the whole log.

## What held

| Tried | Seen |
|---|---|
| A cap of 2 MB/s under 4 MB/s of frames, then 6 MB/s, then none | The site took 2.0 and 5.9 MB/s, and then repaid all within 5 s. Nothing restarted |
| The capped site's first keeper killed, or paused | It still took 1.9 to 2.0 MB/s |
| Both sites at 1 MiB/s, and then one dark. Frames of 1, 4 and 12 MB, in buffers of 8, 2 and 4 periods | No frame was refused, and the warning came |
| A follower at each site, through a dark site, a stop of every ledger member, and `ledger recover --accept-loss` | Both had exactly the log's 66 lines. Each outage was in the log afterwards. Frames were taken throughout |
| A restore with `--accept-loss` from old copies of the stores, which lacked the last four events | Both followers exited 4, and an older cursor still worked |
| Quick reopenings and deletions, a paused site, `processing: false`, run 0 | Both had exactly the log's 39 lines |
| 400 followers of one keeper | Each had 23 events, and the same last cursor |
| Cursors with quotes, spaces, capitals or no number | 400 or 410 |
| Sixteen tests in lab/e2e, of backups, restores, founding and events | Each passed, once, without the race detector |

Not tried: skewed clocks, keepers of one site that disagree, and the timeline in a browser.
