# Pruning: what went, and what it was worth

**The problem.** A round of mends had made the product some 500 lines longer, and a new link was about to add more. Lines here are those of `internal`, `client`, `program`
and `cmd/butterfly`, without tests, comments or blank lines. We read it as its next maintainer would, and hoped to find 1,000 that could go.

**The wrong guess** was that much of it is dead or repeated. `deadcode`, a search for names that only tests use, and a search for repeated runs of six lines found almost
nothing. We took out 460 in all, and more than half of those are small features.

## The same behaviour in fewer lines

| Change | Lines |
|---|---|
| A pass has one description, `client.PassSpec`, which the ledger stores. A range of frames has one type | 32 |
| The ledger's members are kept in the form that the status shows | 26 |
| The ledger's messages have no version beside the one that every message has | 20 |
| A run's cached summary is replaced or dropped, and has no third state. One unused method went with it | 19 |
| A test compares the constant durations. Every node did so at every start | 13 |
| Every JSON body is read in one way. So the end of a run and a revocation now refuse an unknown key too | 10 |
| A read of a copy has an offset and no length, which nobody asked for | 17 |
| The attempts that have ended are a list, not a ring | 9 |
| Two loops that libraries have | 8 |

## Features that went

| Feature | Why | Instead | Lines |
|---|---|---|---|
| The list of builds in the status, and its warning of an incompatible one | Every node had to remember its peers' builds, and forget those that had left | The metric `butterfly_build_info`. A refused message is still logged, with both builds | 92 |
| An external etcd | Plain etcd [loses acknowledged writes](ledger-amnesia.md) when a disk comes back empty, so this option could give a frame two results | The ledger role | 45 |
| `export --rucio` | It was three columns of the manifest, and had never met a Rucio server | The manifest | 43 |
| `butterfly checksum` | It was only `up`'s default program, which then had to guess whether the binary had moved | `cksum` | 33 |
| `min_work` | An independent review carried leases from keeper to keeper, and committed 363 results where it allowed 30. It was also off by default | Nothing bounds a stolen worker's rate, and docs/security.md says so | 28 |
| The metrics `butterfly_results_commits_total`, `_claims_total` and `_commit_seconds` | The dispatcher counts the same events | `butterfly_dispatch_*` | 28 |
| The progress bar of `get` | Its list of files had to wait for the bar to end | Each file is named when it is whole | 24 |
| `redo --list` | A second listing of results | `results --json` names each one's worker | 16 |

The tests of `min_work`, of the list for Rucio and of the `etcd` key went with them. The test of `redo` now reads `results --json`, and that of mixed builds reads the metric.

## Tried, or weighed, and kept

- The ledger's check of its directory's version repeats the `owner` file's. A test of damaged starts relies on it, and it still works when that file is damaged.
- The comparison of members' digests looks like a third check for rot. It alone finds a value that went wrong before it got its checksum.
- The dispatcher's interface to the results database has one implementation in the product, but the worker's tests bring another.
- The cluster file and scenarios have a YAML reader each. One reader would save about 100 lines, on paper, at the price of a language of struct tags.
- WebDAV (174 lines), shared programs (200), the second kind of sandbox (130) and the demo (480) each have users.

## A second pass: 538 lines moved, and 13 removed

The architecture says that all that breaks or measures Butterfly is in `lab`. Yet the product read and checked a scenario's faults, network and expectations, and drew random scenarios,
because `butterfly up --scenario` takes a cluster's size from the same files. All of that is now in `lab/scenario` (c37f64c). The product keeps `sizing`, and the YAML reader that both use.

**Those lines were moved, and not removed.** The product's count fell from 34,131 to 33,593, which is below the 33,658 at which the round began. Without the move it would be some 460 above.
The repository grew a little, and nobody has less to maintain. The first pass had left the move undone for that reason. What it gains is a layout that is as the architecture describes it.

One thing behaves otherwise. `up` used to refuse a file with a mistake under `name`, `seed`, `wan`, `faults` or `expect`, which it never used. It now passes over those five keys, and a drill still checks them.
A new test holds `up` and a drill to the same size for each file in `scenarios/`.

We then read most of the commands, the client, `verify`, the health verdicts, the keeper's handlers, the cluster file and revocation again, and found 13 lines. Three of them were left from the external etcd.
Nearly all the longest repeated runs are lists of imports and of a struct's fields. The pacing of handshakes in `wire` looked like a leftover of the old link, but every bulk request still dials through it.

## A schedule that failed on the way

With most of these changes, the kept schedule `random-21.json` broke promise 6. A buffer stayed 98% full while two buffers shared one link of 1.2 times the data rate, and it refused a
frame 17.8 s after the sites were back. None of the changes touches a buffer or a link, but any change reorders a simulation's events. With the same faults and 12 other seeds, the schedule passed both with the
changes and without. It passed again after unrelated changes to the simulation, so **the fault was rare, and is not mended**. It looks like that of [seed 20814](full-buffers.md).

With the new link the same faults break the promise more often: with 4 of 25 seeds before the last two removals, and 2 of 25 after them. The kept seed is among them both times.
