# Bug 708: four cases that were never traced (one is explained)

**How it showed.** Our own plays and an independent tester's left four observations without a cause. We no longer have the record of any, so what follows rests on the journal's words, the code and new plays. Nothing in the system was changed.

## Eight saved frames read `unknown` until a restart: a true answer
[The check's run 8](../verification.md#what-failed) failed both buffers' disks and all those of one store together. The entry says that the eight were saved "on a buffer and the failed store", and were "listed as missing and `unknown`".

A catalog has two lists with that word. In `unsaved` it would have withdrawn *saved*. In `missing` it says only that no machine which is in service has the frame.
The eight were in `missing`. The entry says that the excuse of C6 does not cover them, and that excuse (`wholeStream`) covers every earlier frame whose state is `unknown`. It does not cover one whose state is still `saved`.

A pinned frame is saved once one site has it, so both its copies were on the disks that failed, in two locations. [disks.md](../../docs/disks.md) says that such a frame is `unknown`, and that a failed disk returns only when its node is restarted.

`TestASavedFrameOnTwoDeadDisksStaysSaved` gives a keeper's view that case. The frames stay saved, are missing as `unknown` for two minutes with no loss record, and are back after the restart. It passed with no change.

**The check was wrong** to demand such frames while their disks are failed. It now [demands them once the disks are back](../changed-tests.md#the-independent-check-before-020).

## Three results were lacking after a restore: a mended cause fits
[Readers once went on after five seconds](../ledger-backups.md) without a backup, so slow stores let results be shown that a restore then lacked.
`TestGrowingAndRestoringTheLedger` destroys the ledger and kills every keeper together, which is what that loss needs, and its machine was overloaded.
29f4c71 mended it, with `TestSlowStoresLoseNoResultThatWasShown`, and a failed backup has since ceased to release readers too. It is not proven that this was the cause, and we did not play it again.

## A ledger committed nothing for two minutes: not reproduced
[The guess](../ledger.md#what-the-wan-and-a-starved-machine-showed) was that the client left each faltering member before a call got through, and the client was made to stay longer each time.
We paused eight of nine real members at random for 75 s, each for about a second at a time and for two thirds of the time, under a steady leader. The machine's load average was over 500.
The longest time without a commit was 3.4 s. With the client's staying switched off it was 3.7 s. Each was played once.
So the stall did not come back, but the play does not bear the guess out either. The first case had the race detector, which this had not. It stays untraced.

## 1,372 frames had no result in a starved play: not reproduced
[That play](../control-plane-cost.md) ran over 700 processes at a load average of 400 to 500, and its time to settle ran out. So it shows results that were late, and cannot say whether they would ever have come.
[Bug 302](bug-302-finished-work-thrown-away.md) threw finished work away on slow disks, and the drill did note a stall of its disk. That fits, but nothing shows that it happened.

In the simulation we paused buffers, stores, keepers and workers at random for 70 s, for up to five seconds at a time, with 12 streams. In each of three seeds, with over 250 pauses, all 600 frames had results within 2 s of the last pause.
Pauses leave a process its full speed in between, and the cluster was a twentieth of the size, so this is weak evidence. It stays untraced.
