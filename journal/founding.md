# A cluster's founding is drawn by the ledger, and doubt goes to the operator

[An operator now founds a cluster](an-operator-founds.md), which replaces the rules below.

**The problem.** Bugs [114](bugs/bug-114-acknowledged-frames-set-aside.md), [215](bugs/bug-215-old-results-pass-for-todays.md), [704](bugs/bug-704-survivors-set-aside.md) and [846](bugs/bug-846-one-run-taken-for-two.md) have one cause.
Disks that were emptied under the old name look like a disaster, and the cluster guessed which it was. It then either moved a disk's files aside, or joined two runs.

**Options.** Only the last was built.

| | Why not, or why |
|---|---|
| A command `cluster create`, once for each name | It breaks the documented installation, and every script that follows it |
| `init` draws the number, and certificates carry it | That is the cluster's name again. Whoever empties the disks runs no `init`, so old disks would always be mixed in |
| Found unasked only when every disk answers | A new cluster must give results with one machine down |
| The ledger draws it, when no disk that answers has one | No new step, and no election of our own. A wrong founding is still possible, but moves and mixes nothing |

**The rules.**

1. An empty ledger draws the incarnation by compare-and-swap. A store at each site is stamped, and only then does the ledger get its identity. So a ledger whose number is on no disk is old, and any keeper can finish a founding that was interrupted.
2. A machine that holds nothing joins the first incarnation that it hears of. One that holds something unstamped joins only if a ledger, most machines of two locations, or most buffers vouch for that incarnation.
3. Unstamped machines that hold something in two locations are a cluster of their own, until `ledger recover --join`.
4. A node with a disk of another incarnation takes nothing, and is believed in nothing. `butterfly salvage` reads it.

`--accept-loss` does not imply `--join`. Status sends operators to the restore, so bug 215 would have come straight back.

**What went.** The election, the plurality vote, the setting aside, and the carrying with its two notes.
We had hoped to delete the keepers' count of stamps too. It stays, as `catalog.Founding`, since a cut-off keeper has neither a disk nor a ledger, and still owes a catalog.

**A wrong guess.** We expected an old site's disks to stay byte for byte as they were. The first play showed that unstamped buffers gave such a store today's frames, in the moment before a keeper told it.
To refuse those would stop an emptied buffer from saving while keepers are down, so we left it. Nothing old is lost or served.

**Bug 1261,** found by reading. A keeper could give empty machines a survivor's records a moment before its incarnation, and they would then need `--join`. It now stamps them first. Three plays on real processes did not hit that moment.

**Bug 1262,** found by the simulation. A new cluster's keeper heard one stamped machine, and then late answers from unstamped ones in two locations, and restarted. Only a keeper that was cut off when it chose now gives way to those.

**Bug 1263.** A keeper that heard only an old buffer vouched for it, and the buffer's new frames then needed `salvage`. We found it by reading, after `TestFramesTakenOnADiskFromBeforeAWipeAreKept` had failed in one play of twelve. That play's log was not kept, so the cause is not proven.

**Bug 1562.** `TestFramesThatStoresFromBeforeAWipeTookAreKept` once ended with the ledger refused. It stops every store a quarter of a second after the founding, and swaps just the disks that the founding had waited for.
Most likely no other had its stamp yet; the logs do not show stamps. A founding now stamps every store that answers promptly.

**The rest of bug 114.** Both parts need a wipe that kept the name and missed a machine.

- An old buffer could give its last frames to a store that held something and was not stamped yet. Such a store now takes no stamped copy until a keeper has stamped it. That costs a moment at a founding. With all keepers down, it costs the use of a store that was emptied, and first served a restarted buffer.
- An old site that heard nobody served its frames. Nothing tells it from a site that is cut off, which must go on serving. So a site that has heard no other location *since it restarted* now answers 503, as it already did for its catalog, unless it is asked for its own disks with `local`. A wipe stops every node, so that covers it.
  For a site that ran on, cut off, through the wipe, the clients ask with `connected=true` until the other site's keepers have proved silent or cut off too. A reader who can reach only that site, or names it, is answered by the one cluster that it can reach.

**Limit.** Frames that an old buffer took before its last restart, and had not passed on, need `salvage`.

**Upgrading.** The stamps are unchanged. A `set-aside-N` stays where it is, and status no longer names it. Frames that f8cda1f had not yet carried out of it need `salvage`.

**Tests.** `TestAKeeperNeverGuessesTheIncarnation`, lab/e2e/incarnation_test.go, and `TestAFoundingIsInterrupted` in the simulation. The simulation never destroys two locations, so there `--join` is only shown to do no harm.
