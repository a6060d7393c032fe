# One command on each host

Runs on separate machines were set up by scripts outside the repository. They repeated the scenario's streams, capacities and preemptions in a second file, and drew preempted workers by chance,
so that the judge had to allow for any of them. Nobody else could repeat such a run. `butterfly-lab testbed` now derives everything from the scenario and a layout.

## Who tells a host what to do
| Option | Outcome |
|---|---|
| A coordinator, over SSH or a server on each host | Not built. Sites differ in how they start commands, a server that runs commands is a hole, and the cut of a site would cut its orders too |
| Separate commands to start, play, stop and clean | What the scripts did. Between commands, hundreds of machines wait for a person, and processes must be found again by their IDs |
| **One command, one plan and one start time** | Every host draws the same faults from the seed. Nodes are its children, and end with it |

One thing cannot be planned: when the audit is over. Waiting out the time to settle would idle 2,000 cores for up to 200 s. So an observer's host keeps a port open while it works, and the others stop when all
such ports refuse. Nothing is said on it.

Each host records the faults that it played, and the judge joins those records. It now knows which nodes were struck and when, and hears of a node that crashed.

## Plain TCP, a site at a time
The scripts sent to both sites at once, with six connections each. Eight buffers then sent 470 MB/s each, about all that those machines can, and the link with no cap took more than half. A goodput
that is too low flatters `link_use`. So the sites take turns, connections are counted as the drill's rig counts them, and a site with a host's result missing has no goodput at all.

## Ridgeway's workers, at 80 buffers
The buffers and Ridgeway's stores share a zone, so that all that enters Corbel shares a cap. With 80 buffers and 164 stores, no hosts are left for workers, which must then run beside the stores.
The zone's inner delay would put them 50 ms from their frames. We could have given Ridgeway a zone of its own, but backfill would then have had a cap of its own, and the sharing of Corbel's link is what is being tested.
So those two layouts give up the delay between the readout and Ridgeway.

## Zones, and how the true-rate scenarios are fitted

This is the detail behind [docs/testbed.md](../docs/testbed.md).

**Zones** are the parts of the network between which you can set a delay and a cap. A host's zone is its location, unless the layout names another. All that enters a site should share one cap, as it shares one link.
If your network can only cap a pair of zones, put the buffers and Ridgeway's stores in one zone, as the shipped layouts do. Live frames and backfill then share the cap into Corbel. The price is that Ridgeway's link has no cap, and that
the ledger's traffic is outside Corbel's. Such a zone gets the scenario's delay inside it, unless Ridgeway's workers are there too, since they must be near their stores. In that case the readout is as if on Ridgeway's campus.

`prepare` refuses any other fault. The network's `queue`, `window` and `readout_link` are not in the timetable. The cluster has the scenario's `deadline` and a drill's `store_grace`, but the usual `scrub_period`.

- **The disks set the length.** Each site gets 1.5 TB in 120 s, and Ridgeway may hold 0.3 TB a second time.
- **Both debts can be repaid while the detector runs,** the sag's by 46 s and the cut's by 115 s.
- **The cut outlasts the buffers,** which hold 15 s. Each of Ridgeway's hosts then moves its part of the rate five times: a live frame in, and an extra copy and a worker's read each way.

## A host's records

This is the detail behind [docs/testbed.md](../docs/testbed.md).

After the verdict comes a summary: the MB/s into each site over time, each group's CPU, traffic, memory, free disk and connections, each role's cost, and the fullest store's bytes over the mean.
`link_use` is a share of what plain TCP got through the link that has a cap. If a fault of the network did not go as planned, use `--faults` as for an installation.

| In `records/HOST/` | Is |
|---|---|
| `history.jsonl.gz` | what its detector, observer and programs sent and got, the faults that it played, and any node that crashed |
| `plain.json` | what plain TCP brought to it |
| `load.json.gz` | a line for each second, of the host's load and its nodes', with all their metrics of the link |
| `logs.txt.gz` | its nodes' logs. Beyond 1 MiB in all, only the two ends of each are kept. `--keep-data` leaves them whole on the host |
