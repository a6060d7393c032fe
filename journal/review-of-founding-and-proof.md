# A review of the founding, of proof before a copy goes, and of late commands

A tester who wrote none of it attacked [the founding](an-operator-founds.md), [restarts](a-restart-proves-nothing.md), [eviction and purge](a-copy-goes-on-proof.md) and [late commands](late-and-unheard-commands.md) on real processes, on one machine. The tape was a stand-in.

## What broke

| Bug | Seen | Mend | Test, which failed first |
|---|---|---|---|
| 6200 | `run delete --force` of a run that was never ended said that its room was freed in 8 s. It had unknown frames, and was never purged | The command prints what the purge waits for | `TestADeletionSaysWhatItsPurgeWaitsFor` |
| 6201 | After a deletion, an undeletion and a second deletion, a late plain `DELETE ?now=true` destroyed the run in its new grace. The rule for late requests looked only at whether the run was deleted | A plain purge gets 428 once an earlier grace has been undone or replaced | `TestAPurgeThatAProxyHeldUpSparesALaterDeletion` |
| 6202 | An extent was given as 3 frames, and corrected to 10. A late copy of the first request withdrew seven loss records, and `gaps` exited 0. Extents had no version, in any client | A correction names a version. A plain one gets 428 only if it would bring back ends that were corrected, as a run's end does | `TestAnExtentThatAProxyHeldUpUndoesNoCorrection` |
| 6204 | The tape under the key `archive` gave a deleted run back, and then lost a bundle. The purge's check saw that. Once the bundle was copied again, the purge went on with a reading from disk alone | A loss that the check finds withdraws the tape's proof, until the run is deleted again | `TestAPurgeWaitsForTheSharedTapeToGiveTheRunBack` |
| 6205 | One computer with an address for each node is founded although it is no rehearsal | [Ended later](three-refusals-of-a-founding.md) | `TestOneComputerWithManyAddressesIsFoundedOnlyAsARehearsal` |

For 6202 we weighed refusing every plain correction after the first. That needs only a counter, but an end that was never given is no copy, so the record keeps the former ends.
A bundle that is replaced in the archive under the key `archive` while no check looks still passes on the earlier reading.

Two tests were failing before the review. A plain client that obeyed a 428 kept its connection, so its next command got 503; keepers now close the connection after every command. And the OpenAPI fuzzer did not expect the new refusals.

## What held

| Attack | Outcome |
|---|---|
| `cluster create` with a store down, four at once at both sites, and once more afterwards | It names the store, exactly one succeeds, and a frame from before the founding is kept. The manual's command lacked `--connect`, and now has it |
| The command and every node killed while stores were paused in mid-founding | The cluster finishes by itself. A repeat says that it is founded already |
| `up` killed at seven moments, from 0.05 to 3.2 s | The next `up` opens a run |
| A buffer and four stores emptied, with every keeper and member down | Frames get 201, and are saved by the time a keeper is back |
| A store that misses a wipe, or comes off a shelf, with and without a new name | No second cluster is founded beside it, and no old frame is served. Without a new name the old cluster comes back, and all must be wiped again |
| Revoked tokens across a wipe with a new name, and a repeated `revoke` | They stay revoked, and the replacement is spared |
| Every process killed at once, also with one store left dead | Results come with no operator |
| Beside a dark site: each of six members restarted in turn, by SIGTERM and by SIGKILL; one emptied; then stores, keeper and buffers | Results go on |
| `ledger recover` with the stores running, and after all had restarted | The same results. The second needs `--accept-loss` |
| An opening with another program at a cut-off site | Plain HTTP gets 503, and the command goes on to the other site. Both sites give the same results |
| `run delete` with no archive and with disk-only ones: a whole run, one with losses, with failures, with a cancelled pass, and beside a dead buffer | The room is freed within three seconds of the grace's end |
| A run with unknown frames | It is not purged, even with `--now --force`, until its buffer is back |
| A site's archive loses a bundle and an output during the grace | Both are sent again before the purge |
| A tape that never drops or never gives back, `trust_tape` at one site, and bundles that rot on tape | Only the trusting site evicts. The alarm comes at 49% full. Rotten bundles are sent again before the eviction and the purge |
| Clusters that 8af883bb stored, with an evicted run, deleted runs in their grace, a revoked token, either kind of archive, and a directory of `up` | All opens, with the same results and bundles. The runs are recalled, undeleted or purged, and a deleted run's outputs are archived first |

## Costs that an operator should know

- After a power cut, two dead stores stop all results, however many stores there are. `cluster apply --give-up` cannot help, since it needs the ledger. Only empty stores at their addresses end the wait.
- A run that was deleted without being ended may have unknown frames, and then keeps its room until it is undeleted and ended. That includes one which 8af883bb deleted. `run list` says so, but `status` does not.
- A purge waits for the tape to give back frames, but not outputs.

## The limit 701

With old disks on every member, Corbel's keeper waited for Ridgeway's silent stores. Once those were started empty, a frame got a second result, with no mark.
The limit's proof covers that too: all disks are then as after a power cut in which one site was destroyed, and the ledger is promised to outlast that with no operator. So the limit holds for stores and keepers that are old or emptied.

## Not reached

S3, a real tape, real distances, a stolen keeper's key (3421), the scrub's budget, and a power cut that drops unsynced writes.
