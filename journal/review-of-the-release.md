# A review of release 0.2.0 and its manual

A reader who wrote neither followed the README and the manual from a fresh clone of 87caff87, on one machine. No fault was found in the product.

| Tried | What happened |
|---|---|
| The README's demo, and "Try it yourself" with another directory | Both worked |
| `scripts/release` | The package, both archives and the wheel are named 0.2.0. Both `butterfly` binaries and the wheel say so |
| The package, unpacked, and installing.md with its advice for one machine | The sample's 23 nodes were founded, and a run was processed and verified |
| The wheel, in a new environment | It brings `cryptography`, as the manual says. The examples of python.md and outputs.md ran |
| Python, the command and the Go client from a local git URL | All installed. Python says 0.2.0. The command gives its commit, since there is no tag |
| The upgrade's steps, from 23 nodes of 8af883bb with one run and no archive | The old run verified and was reprocessed, and a new run was processed |
| physicists.md's `sh` blocks, programs.md's `try`, and readout.md's records, `--follow`, C++ and Go | All worked |
| 27 variants of deploy/cluster.yaml | 14 were read alike. The other 13 were refused, each with its cause |

## What was mended in the manual

- It did not say how to get the Go client, whose import path is no address to fetch from, or why a command from the source does not say 0.2.0.
- The YAML at the top of programs.md is not a whole cluster file, and `try` refuses it alone. python.md's examples need the streams of `butterfly up`.
- The rewrite had dropped these: a store's 10,000 files; that a redo is no `input`; the group of a stream that joins late; how to begin an ended run's prompt pass at once; that controlling a pass needs the ledger; that a job's certificate runs while it is queued; what root must own on a worker; the metric of a certificate's expiry; and how to restart Slurm's workers.

The old and new operations, archive, security, passes and disk format were read side by side. The runbook's differences were read, as were the changelog's upgrade steps and its changes since 8af883bb. The changelog's older parts and wire.md were compared only by their names and numbers.

## What was left

- Go's `StartRun` needs a `Period`, where the command and Python have a default. The error says so.
- For some seconds after a founding or an upgrade, `status` says that the ledger has no leader. installing.md warns of that.
- Not tried: `dpkg -i`, systemd, the ZeroMQ bridge, a resident program, and any grid tool but curl. `gfal-ls` did not start on this machine, which has no `/usr/bin/python`.
