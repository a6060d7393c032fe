# Work leaves a slow store

**Problem.** Backfill always asked a frame's first home. In `scenarios/one-slow-store.yaml` a catch-up took 3.3 times what the link allows. On the testbed, one capped store took the last 150 s alone.
Workers read from a frame's first holder, and both sites' keepers fetched from any buffer that was ten seconds behind.

**The rules** are in [the links](../docs/links.md#slow-machines).

## How a slow store is recognised

| Option | |
|---|---|
| Each store's time for a fetch, with a short lane for each stream | A prototype. A fetch's time is mostly its wait for the link, and lanes make that alike at all stores. It took the debt after 260 s from 53 s of data to 19, where none should be left |
| A window for each store, and idle stores steal | Not built. Frames would alternate between a home and a thief, with a range for each |
| The store's own word that it is busy | Not built. It says nothing of a slow source or processor, and all stores say it when the disks are the limit |
| **A fetch that later ones have overtaken** | The link's one order is the yardstick. Equal machines are left alone, however short the link is |

The site's place in that order is the median of the last 32 fetches, since a store's oldest may cross out of turn. A slow store keeps its oldest fetches, which it has probably begun, and loses the rest in whole ranges.

## What each rule gains

Each figure is one play, on a busy machine. The simulation's story is `-run SweepPoint -point streams=12,stores=5,machine=4.5,link=2,story=dark,outage=60,after=85,hold=copy`, with `slowstores=1` or without.

| Rule | Play | Without | With |
|---|---|---|---|
| Overtaken fetches move | One slow store in five: catch-up, where 66 s would do; link use; ranges | not done after 85 s; 0.86; 1,016 | 74 s; 0.95; 1,014 |
| The same | Equal stores | 69 s; 0.98; 771 | 69 s; 0.98; 863 |
| Repairs go to a store with few under way | [The exposure's story](exposed-frames.md) with copies and one slow store in ten: time exposed | 62 s, when the play ended | 49 s |
| Reads and outputs go by speed | `machine=8,slowto=0.1,after=0`: wait at the median, p99 and worst | 1.7; 35; 58 s | **3.3**; 24; 45 s |
| All | The drill: catch-up, where 49.8 s would do | 162 s | 60 s; 57 s |
| All | The drill: live p99 while catching up | 5.3 s | **20 s**; 4.8 s |

The ranges are counted at the site that was never dark, so they show only that its own did not grow. `TestBackfillLeavesASlowStoreAndKeepsItsRangesFew` counts those of backfill.
In the drill's first play every stream was late at Corbel for 20 s, beside a load average of 140. We did not find out why.
With all rules, the first story had a full link until under a second of data was owed, but some frame was still late when it ended.
The rule for a buffer's uplink has tests of its own, and its gain was not measured apart.

## Credit at a large site

A report compared every want of every store, under one lock. The plan was to allocate once a tick. That makes every grant a tick older, at small sites too. Keeping the wants in one sorted line gives exactly the old grants.

| `BenchmarkAllocate`, on busy cores | Before | After |
|---|---|---|
| 90 stores | 76 µs | 13 µs |
| 400 stores | 455 µs | 39 µs |

Sites of over 50 stores also report less often while nothing begins or ends. That was not played at such a size.

## Repair over a very slow path

[The last check](the-last-check.md) saw repair nearly stall through a proxy of 80 kB/s. A drill shows the same with `slow_link` at 40 kB/s on both sources: about 10 kB/s of frames arrive.
Fetches fail with "the transfer stalled", or cannot connect in time, and are begun again at another store. The path's queue is seconds long, so this is [bug 3126](bugs/bug-3126-a-round-trip-of-seconds.md).

**A wrong guess** was that too many connections shared the path, so that none finished a TLS record in five seconds. Allowing a connection for each 16 KiB/s of a source's rate changed neither play, and was not kept.
