# A review of deletion, the ledger's restore and whole passes

An independent review took the promises of [deletion](deletion.md), [the restore](ledger-backups.md) and [whole passes](whole-passes.md), and tried to make each false on a running cluster.
It found four faults. Each now has a test that failed first, and no earlier check was changed.

## Found

**The same bytes, sent again under a deleted number, got 201 and were then purged.** A frame with no hits has the same bytes in every run, and so has a file that is sent twice. A deletion knows a copy by
when it closed, but a disk knows it by its checksum, so the stores answered with the copy that they had, and its old time. Of 16 late frames, the 4 with the old bytes were gone; the other 12 were the control.

| Option | |
|---|---|
| Refuse such a frame | Loses raw data when the grace ends |
| The buffer keeps it until the purge | A run that is sent again fills the buffer for a day |
| Write the bytes a second time | Two copies of one name and checksum, which every deletion by checksum would take together |
| **The copy takes the later time** | One more field in a mark and in a `take`. Only this was built |

The record's trailer keeps the old time, so a store that rebuilds its index purges its copy, and gets it back from the other site.

**A ledger that was rolled back gave 29 of 40 frames a second result.** Corbel was dark, and the other two locations' members came back with old disks. When Ridgeway's keepers were running they closed the ledger in time,
and there was no second result. Paused for 15 s, they were too late. Asking the other keepers first would not have helped, since they were the ones away. But all that has been shown is in a backup, so a keeper now asks the stores
how far the ledger had come, each time that it reads it afresh. The same attack then gave none. The stores' marks may rightly be newer than the keys just read, so the check is a transaction and not a comparison.
The price is up to a second for each fresh read while a store is silent. We have not measured that on the testbed.

**An old run passed for today's.** Corbel missed a wipe, and came back after run 1 had been taken again. Its frame filled today's gap with no conflict, `ledger recover` brought back its results, and `wait` exited 0.
The two runs cannot be taken apart, and the case looks just like one run that went on through the loss of two locations. So the run's record now notes the meeting, and every pass over it stalls until a person decides.
Only an old *end* counts as proof. We tried an old opening too. Comparing two openings' times failed the test that merges records in every order.
Taking any older opening stalled a new cluster's first run in three simulated schedules, where one keeper opened it as another saw its first frame.

**The example's calibration could leave out an output.** It took `output_lost` with no `replaced_in` to mean that the frame was lost. A restarted keeper listed just that for half a second, for outputs that had replacements.
The calibration now asks for the frame's own state. We saw the listing on a cluster, and the wrong sum only with a false keeper.

## Held
- Late frames under old names, with other bytes, all reached both sites: while the old frames were still pinned in the buffer, with every store down during the purge, and with the buffer restarted in the grace.
- `run delete --force` refused a purged run that was receiving frames.
- A grace of 15 s ended after 15.5 s, and 15.3 s after an undelete and a second deletion. With the ledger paused for 20 s it took 32 s. No test times it.
- With every keeper and member emptied, `--now` was refused, and the restore brought back one run in its grace and one that had been undeleted. Both then verified.
- A replacement that was destroyed in turn was made again, and the first result pointed to the redo's redo.

## Left
- An old run that was never ended joins today's with no stall. In every case its frames are served, and called saved. Its purge, once restored, makes today's frames late frames.
- A rollback is still missed while every keeper that saw the lost writes, and every store with their backups, is silent.
- A purged run's refusal says "with a loss record", although such a run keeps none. The refusal is counted, and its late frames are never called saved.
- Late frames with the old bytes raise no alarm until the purge.

These three were only reasoned about.
- After an accepted loss, a frame's first output may stand in for its second in the inventories. If the second is then destroyed, it is not made again, and its pass stays complete.
- A deletion takes other bytes under a name that it saw, if only silent machines have them and they closed before the last frame that it saw. The majority did delete that name.
- Results that no store backed up are lost only if the ledger is lost before any keeper's next backup. A keeper that has not restarted makes the restore refuse.

## An old schedule that was tipped
The new question to the stores shifts the simulation's timing, and the kept schedule 1259 then refused a frame needlessly. With 40 other seeds its faults did so 3 times, against once before.
Since a full buffer waits while stores are reading from it, the schedule and all 40 pass. It was not changed.
