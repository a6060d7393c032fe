# Deleting a run

**Problem.** A deletion was part of the run's record, which either site could change alone, and rules merged the versions. An independent review broke that in three ways on a running cluster.

- A cut-off site's `run delete --now` overruled an undelete that the other two locations had acknowledged, and the run was purged.
- A cut-off site's deletion later took a run that the others had reopened, while the detector was sending to it.
- Buffers turned away every frame under a deleted number, with no loss record, metric or verdict.

A fourth fault was known and documented: a site that missed a wipe ended today's run with the length of an old one.

**One order.** Each step of a deletion is now a write to one key in the ledger, conditional on the last. It is written even when it changes nothing, since the write is what proves that there is a
majority, and that the keeper is not behind. The purge removes the run's results in the same transaction. Run records only carry the outcome to the stores. That removed the sixteen counted steps of the grace, the
count of locations, the runs' random IDs, and the code by which a keeper took back a purge that turned out to be void. Opening and ending stay outside the ledger, because a run must begin in an outage.

**A wrong guess: that a refused write is not made.** The new test failed at first. A site that had just been cut off answered `--now` with 503, but its ledger member was still the leader and had the purge in its log.
When the others came back they committed it. An empty write now goes first, so only a cut that falls between the two leaves the outcome open. Even then, an undelete that was acknowledged is never overruled.

**What a deletion names.** An order is not enough. Buffers never wait for the ledger, so a frame can be acknowledged after the deletion, or sit on a machine that the deleting keeper cannot hear.
Only the last of these was built. The others were reasoned about.

| Option | |
|---|---|
| The whole number, and buffers refuse it loudly | Loses raw data, and a buffer that has not heard still acknowledges frames that are then removed |
| The frames' names | A detector that uses the number again uses the same names |
| Each frame's checksum | Exact, but 8.64 M frames make 138 MB, in the ledger and on every disk |
| All that closed before the deletion | Takes an old frame that only a dark site has, and compares the clocks of two machines |
| A generation on every copy | Changes the formats of disks and messages, and a buffer with an empty disk does not know the generation |
| **For each stream, the names and the span of closing times that the machines report** | One range and two numbers a stream. The times are compared only with the clock that made them |

A buffer that knows of the deletion also keeps a new frame's time out of the span, in case its clock has stepped back. One case is left: other bytes that were sent under a name before the deletion, inside the span,
and that only silent machines have. The deletion saw that name, and takes both. That was [bug 115](bugs/bug-115-deletion-takes-unseen-bytes.md), and is mended.

**A purged run's copies are published only once checked.** A store that lists a deleted copy has it repaired to the other site, which lists it in turn. So the inventory withholds a purged run's holdings until the disk has
been gone through. What is left is the late frames, and ordinary repair takes them to both sites. They get no records: the old run's say `saved` of the same names, and records cannot be taken back.

**A restored ledger** that lacks the last steps takes only purges from the stores' records. A grace that a store remembers may have been withdrawn, so it must be begun again.

**The old end.** The cluster cannot tell a site that missed a wipe from the only survivor of a disaster, and takes its runs back. Founding a new incarnation without that site would set aside
the only copy after a real disaster. Having an end name the run's IDs would void the end that a cut-off site gives. Instead, a run notes when it began if most disks were then empty, and the end and deletion of the later
such beginning stand. After a real disaster, the worst outcome is that a run which got new frames must be ended again. The old run's frames still join today's, as conflicts.

**An old schedule that began to fail.** With this change the simulation's schedule 20814 refused a frame needlessly, although it deletes nothing. We played its faults with 52 seeds, which decide the frames' sizes and
the small delays: 6 failed before the change, and 9 after. So the change only draws other numbers, and the fault is the link's, which is slow to fill after a site restarts. The schedule was left as it is. It passed again once other changes had moved the numbers, which mends nothing.

**Size.** The aim was to end with 150 lines fewer. It ended with about 130 more: the merging that went was smaller than the keeping of late frames that came.

**Tests that were replaced.** Those of the IDs, of the counted grace and of the void purge went with their code. A site that cannot hear the readout used to refuse to delete an open run; now it may, and
`TestADeletionSparesTheFramesThatItCouldNotSee` checks that nothing unseen is lost. Two checks that a deleted number gets 409 now check that the frame is kept. An undelete at a site that hears only the ledger now succeeds, and
`TestOnlyTheLedgersMajorityDeletesARun` checks that it fails without the ledger.

## Late frames and old frames, exactly

This is the detail behind [docs/operations.md](../docs/operations.md).

It refuses a run that is open, has frames that are neither saved nor lost, has frames beyond its end, or has a pass that is not complete. With `--force` it
refuses only a run that is receiving frames. A keeper that has just started cannot tell that for three periods, and at least 10 s, and answers 503. If the cluster file names an archive, it also refuses until it has [found the run safe there](../docs/archive.md#delete-only-what-is-archived). Otherwise it does not know whether you have archived the run.

When the grace is over, the run is *purged*, and stores free the room. They keep up to 1 MiB in each segment that is still being filled: deleting is not erasing.
Every buffer and store keeps the record of the deletion, and `butterfly run list` shows it. So a store or a whole
site that was away, or comes back with old disks, deletes its copies too, and repair never brings them back. Only a site that has heard from nobody
since the deletion may still serve them.

**A deletion removes only the frames that it saw** on the buffers and stores that answered. Any other is a *late frame*: it was sent afterwards under the deleted number,
or only a silent machine had it, or its last copy could not be read. Late frames are copied to both sites and can be read, but are not processed. They raise [an alarm](../docs/runbook.md#lateframes),
and the grace does not end by itself while there are any. The same bytes, sent again under a deleted name, are kept too, but are counted as late only after the purge. A deletion knows a frame by its name, the life of the buffer that took it, and when it closed, so other bytes under a name that it saw are late frames too. A purged run has no catalog, so its late frames get neither `saved` nor loss records.
Frames from before disk format 3 are known by name and time alone, so a run that has any is deleted only while every buffer and store answers, with all its disks. It also needs `--force`, by which you say that no disk is out of its machine.

A restored ledger has the deletions too. If it lacks a step that the stores know of, nothing is removed until you delete the run again.
