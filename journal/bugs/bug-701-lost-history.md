# Bug 701: what a lost part of the ledger's history leaves behind (open in part)

This has ended, and its scripts are gone: [a restarted machine proves nothing](../a-restart-proves-nothing.md).

An independent review found it.

**An output or a pack is taken for its namesake.** Ridgeway went away with the only outputs and backups, the ledger was restored with `--accept-loss`, and Corbel made second outputs.
When Ridgeway came back, repair saw each name at both sites, and the committed bytes never reached it. A pack whose number is used again is the same case.

A restore that accepts a loss now marks each run's record as `Forked`. The audit that compares frames by checksum then covers that run's outputs and packs, and gives each site both contents. Readers ask by checksum.
`TestSecondOutputsReachTheSiteThatHasTheFirst` shows it for outputs. Packs go the same way, and have no test of their own.

It costs one more key in a run's record. Each keeper that starts compares the marked runs' outputs once, and the outputs that lost are kept at both sites until the run is deleted.

An independent review found that a task's inputs were asked for by name alone if their checksums could not be looked up in time, and a store then gives the older content.
Inputs that are known to have two contents are now looked up first, and cannot be fetched without a checksum. `TestAnOutputWithANamesakeIsNotFetchedByNameAlone` shows it.

**Second results after a rollback that nobody sees.** This needs two locations with old ledger disks, while every keeper that saw the lost writes, and every store with their backups, is silent. We found no mend.
Every machine that answers then has just the bytes that it would have if the lost writes had never been made, and the power had failed while those keepers and stores were down.
In that history only one location is dark, so results must go on (L3), and any rule that stops the first stops the second too.
More witnesses, such as the buffers, would narrow the case and not remove it. A commit must be possible with Corbel dark, so all who know of it can be at Ridgeway and the readout. Let the readout's disks all go back, and Ridgeway be dark, and no witness is left.
Only a counter that cannot go back with the disks would do, and Butterfly has none. The first keeper that starts afterwards, and hears one of those stores or has its own `ledger-seen`, closes the ledger.

**A run that only silent machines knew** was at first not marked, since the restore could mark only those that it had heard of. The ledger now remembers that it was restored with a loss, and says so in each record that it writes.
It marks any run whose record reaches it from an earlier ledger, also one that it has meanwhile begun anew. `TestOutputsOfARunThatOnlySilentMachinesKnewAreCompared` was expected to fail, and passes. The cost is one number in each such record.
