# Seeds that fail

CI plays about a thousand fixed seeds. At `aabe809` we played 8,800 new ones of `AnySchedule`, between 103,200 and 132,110, and 14 failed. Another 660 were cut off by a time limit, with no verdict.
Two of the 14 were faults of the checker. **The causes of the other twelve are mended too.** Any change to a role shifts a seed's timing, so replay them at that commit:

```sh
go test ./lab/sim -run '^TestAnySchedule$' -v -log -seeds 1 -from SEED
```

| Seeds | What happens | What we know |
|---|---|---|
| 114855, 104030, 105614, 128479, 131478 | `ledger recover` refuses for good, because "the stores did not take the last backup" | In 114855 the ledger is lost while each keeper reads a pack for a backup. That counts as a failed backup, after which results are shown without one, so the keeper must doubt itself. **Mended** in `ea0036c5`: [no failed backup releases readers](ledger-backups.md#a-failed-backup-no-longer-releases-readers). `TestALedgerThatIsLostDuringABackupIsRestoredWithoutDoubt` keeps the cause. We traced only this seed; the other four gave the same refusal, which is gone |
| 131616, 112811, 128304, 128638 | The prompt pass stalls, and blames "a site that missed a wipe" | **Mended.** No run's number was used twice. In 131616 the run is opened as the cluster first starts, on empty disks. Later one site is emptied while it is cut off, and is told that the run has ended. Its record, ended and with no beginning, looked like an older run's. [The guess is gone](run-identity.md#a-wipe-is-now-the-operators-step) |
| 127405, 131443 | A store drops an extra copy while the other site has none | **Mended: the checker was wrong.** In 131443 nothing was dropped. The store set a corrupt output aside, and the checker had forgotten the corruption when a rival's output under that key was deleted. In 127405 an old disk brought a corrupt copy back to the other site, whose store listed it as primary. The checker allowed for unnoticed corruption only if it was the latest damage. The store found it 4.5 s later, and it was repaired |
| 115675 | Some outputs never reach both sites, after a lost ledger, a rollback and corruption | The rollback and the corruption were innocent. The ledger was lost before its first output, so a keeper that had been dark began a new one, and the other site refused that for good. **Mended** in `ea0036c5`: [a backup proves that there has been a ledger](ledger-backups.md#a-ledger-that-was-begun-twice). `TestALedgerThatIsLostBeforeItsFirstResultIsNotBegunAgain` keeps the cause |

The first two rows were both in machinery that was added to stop wrong answers. They gave none, but they stopped the results that a calibration waits for.

With the mends of the first and last rows, those six seeds pass, which proves little since their timing has shifted. So do 150 new ones from 200,000, which is too few to show a fault of one in 2,000.

**The checker's fault.** 130887 and 113847 reported that a store had deleted a frame's last copy. In each, the frame was only held, and both of its copies had been corrupted at once.
The checker knew that it was destroyed, but took it for alive again when a corrupt copy changed its mark. It now asks that a sound copy exists.

**After the mends.** At `81c589e0`, 150 new seeds from 201,000 all passed. That is too few to show a change from one failure in 700. The schedules of 131616, 127405 and 131443 are kept in `lab/sim/testdata`.

**One old fault is still there.** The kept schedule `random-21.json` broke promise 6 at two commits on the way, and passed again when other changes shifted its timing. With 30 seeds its faults broke the promise twice without the
changes to the wipe and to 404, and four times with them. Those changes touch no link, and [the fault is older](pruning.md#a-schedule-that-failed-on-the-way). Its causes were [found later](where-the-link-went.md#a-full-buffer-that-drains-late).

## The second search

After those mends we played 5,750 new seeds between 300,000 and 310,000 at `e5449a8d`, and 1,500 between 310,000 and 316,000 at `498f8426`. Two failed, both at `e5449a8d`. **Neither is mended.** We stopped short of the 10,000 that we had aimed for, since the search had failed already.

| Seed | What happens | What we know |
|---|---|---|
| 302217 | Promise 6: a frame is refused 10.3 s after a site came back, where 8 s are allowed | Ridgeway's link had sagged to a tenth and was then cut, while Corbel was dark. Afterwards the full buffer let go of only about one frame a second, and a second run was being sent to it too. Why the link opened so slowly was not traced |
| 305929 | A pass stays stalled, with "fails on every worker", though `accept-failures` was given | The program fails on both frames that are left, and the workers are only ever given those two. We think that the one frame on which it had succeeded was destroyed. A failure counts only once its worker has succeeded on another frame, and accepting failures does not lift that. Cancelling the pass is the only way out |

## The third search

At `8007f79` we played the 2,400 seeds from 4,200,000, on the cores that CI left idle. We had aimed for 10,000, and ran out of time. A further batch of 200 was stopped with no verdict, as was an earlier one of 250 from 4,100,000.

| Seed | What happens |
|---|---|
| 4200181 | **Failed.** A pack of results has no copy after one store at each site lost data. It is [bug 929](bugs/bug-929-a-pack-lost-at-both-sites.md), and is kept as an expected failure |
| 4200542, 4201825 | A restore is refused for good, which is what is left of [bug 867](bugs/bug-867-backups-lost-with-the-ledger.md) |
| 4200663 | A restore is refused though nothing was lost, which is [bug 865](bugs/bug-865-a-keeper-that-never-ran.md) |

## The search at 74b17363

We played the 4,000 seeds from 31,000,000, in batches of 200 that were in turn of `TestAnySchedule` and of `TestParity`.

| Seeds | What happens |
|---|---|
| 31000775, 31002329, 31002363, 31002375 | **Failed.** A buffer let go of a frame that only one site had. It is [bug 3861](bugs/bug-3861-a-buffer-counted-a-corrupt-copy.md) |
| 31000204 | The judge's fault. A store dropped one of two copies of a parity on its own disks, after a hung disk had returned. The judge allowed that only for frames |
| 31003197 | The judge's fault. An output was on two stores when their site was destroyed, and its result was first seen after two more wipes. The judge remembered only the last |
| 31000859 | A restore is refused, which is [bug 867](bugs/bug-867-backups-lost-with-the-ledger.md) |

The judge's two faults were read from the plays' traces. Both seeds pass with the mended judge, which proves little, since that shifts their timing too.

## The search at 06bd7701

We played the 1,800 seeds from 32,000,000, in the same way.

| Seed | What happens |
|---|---|
| 32001223 | **Failed.** A result came 64 s after its frame's close. The links carried 1.5 times the data rate, and had a backlog from two cuts. The frame was at a store after 15 s, and waited for its turn while results came seconds apart. We count it as [bug 3061](bugs/bug-3061-late-results-on-slow-machines.md), and did not trace it further |
| 32000873 | A restore is refused, which is [bug 867](bugs/bug-867-backups-lost-with-the-ledger.md) |
