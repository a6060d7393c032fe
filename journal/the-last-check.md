# The last check of the mends

Somebody who wrote none of the mends played `92f0daef`, on ten cores of a machine that also ran CI. Load averages were 120 to 1,065, and no replay ran alone. It found no lost data. The mends of bugs 4162 to 4166 came later.

| Check | Outcome |
|---|---|
| The 310 scripts of the finders of earlier bugs | 292 held at once. Those of bugs 513 and 2615 fail, as the README says. Eleven more held unchanged with less load. Those of 106, 205, 215, 403 and 408 held as copies, described below |
| Three recorded checks, seeds 94001 to 94003 | 27, 40 and 43 rules held, over 6,455 frames. Five rules had no case in one of them |
| A check of runs' lives, seed 94004, and eight scenes | All held |
| lab/verification, seed 94010 | `disks`, `links` and `nodes` held. The other 19 parts were not played |
| `scripts/known-bugs --strict` | 35 of 74 cases had a verdict. Those of 971 and 1637 did not fail in their one play, and are now marked as races. We did not trace that, and keep both bugs open |

The copies keep their demands. That of 205 accepts the doubt of a lone site's opening, 215's restores with `--join --accept-loss`, 403's gives its run a short period so that its frame is no stray, and 408's speaks today's protocol.
That of 106 waits longer: repair through its proxy of 80 kB/s nearly stalls for a minute, as it does at `cc2766bd`. That may be bug 3126, and was not traced.

In one starved drill, a frame read `lost` 3.5 s after its buffer had answered 201. It survived, and got its result. We take that for bug 1480.

## The outside scripts before 0.2.0

Somebody who wrote neither the product nor the scripts played `c857a431` on five cores, with up to 18 clusters at once and mostly one processor for each Go process.
The script of 5001 and the last known cases played on later commits, up to `a159023b`. No regression was established, and nothing was mended.

| Check | Outcome |
|---|---|
| The 323 scripts and scenarios of earlier bugs | 312 hold, and 266 of those held at once. That of the open bug 513 fails. Ten have no verdict |
| The recorded check of senders, maps, parity and retention, seed 70001 | 42 rules held over 1,617 frames and eight faults. Two rules had no case |
| The recorded check of the commands, seed 70002 | 27 rules held over 2,894 frames and six faults |
| The soak, seed 70003: a store is wiped in a catch-up, and one is capped beside a dark site | No rule was broken over 3,240 frames. None was refused or lost, and the slowest result took 20 s |
| `scripts/known-bugs --strict` | 34 of 39 cases showed their bugs. The other five are marked as races: 971, 1758, 3063, and two of the three of 3061. The drills of 952 and 6300 were not played |

The ten with no verdict need more cores than there were. They are the seven drills of 301 and 303, the scripts of 5021 and of the open bug 503, and the listing of 405.
The two recorded checks played few faults, since each waits for the cluster to be whole.

### Scripts that held only at a second play

Three had lacked a tool (5001, 5012 and 5024). These 24 held with less load, and with no change to their steps:

| First play | Bugs |
|---|---|
| The set-up timed out, or was too slow | 113, 201 (both), 207, 208, 218, 219, 220, 405, 963, 964, 2001, 2002 (both), 2003, 2308, 2309 and 2601 |
| The demand's time ran out, or `status` warned of a starved ledger | 502, 950 and 969 |
| **Not traced** | 106, 2228 and 2328 |

- In 106, one of 96 frames could not be read for 30 s after the second disk was replaced, and had no loss record. A thread then waited up to 180 ms for a core, and the repair passes a proxy of 80 kB/s. We did not see whether the frame was still on a disk. Two more plays lost nothing.
- In 2228, the last try of `ledger recover` said that the ledger was not empty. An earlier try had probably restored it and lost its answer, but the script kept no earlier words. It now does, and the next play held.
- In 2328, a discard and a new reader both succeeded in one of 40 tries. That reader was not stalled, so it may have finished first, which is allowed. The next play had none in 40.

### Steps that the copies gained

Every hand-written cluster has `rehearsal: true`, and is founded with `cluster create`. Nineteen scripts held only with one of the steps below, and others were given theirs beforehand.
None had to be retired: those of the worker's old view hold once they declare their files.

| Bugs | Step |
|---|---|
| 114, 215, 509, 2202 | The wiped cluster is founded again. `create` needs every buffer and store, so the machine that misses the wipe gets its old disk back, or goes down, just afterwards |
| 110, 2218, 2401 | `send --follow` has its `--pattern` |
| 115 | The purge is refused beside a silent store, and is forced. The unseen frame survives |
| 205 | The lone site refuses the opening, so the demand is now that it keeps nothing of it |
| 403 | The long gap is confirmed by 25,000 later frames, with the prompt pass paused |
| 405, 408 | They speak protocol 6. Unchanged, that of 405 held with calls of protocol 3, which proved nothing |
| 2001 | The sender blocks when its memory is full |
| 2009, 2102, 2335 | Bundles leave the archive's disk, so that the tape can give them back before an eviction |
| 2319, and the other scripts of tape and S3 that share its set-up | No outputs are archived, since the scripts count bundles. Unchanged, that of 2335 held without its trigger. That of 2319 allows for the reading that follows each copy |
| 2113, and five others that read the manual | They search all its pages |
| 2114, 2318, 2323 | The program declares its `copy` and `link` |
| 2506 | The thread that ends the program starts before the task |
| 2615 | Each site has three stores. With two it still refuses frames, and only a rehearsal may have two |
| The soak, and the first recorded check | Bundles of outputs are not judged as frames. In the check, a stream that joins a run owes all its frames |

Some hold because the product now refuses loudly, and gives no output to judge: 202, 2110, 2118, one script of 2120, and the half-written file of 110.

## The released build

The product of 4e08e1ce was played once more, with nothing changed in the checks. The two kinds of check shared the machine, at loads up to 581, so these were not quiet cores.

| Check | Outcome |
|---|---|
| All 24 parts of lab/verification, seed 2701102, ten at a time | 117 of 118 checks held, over 137,550 frames and 306 faults. It took 17 minutes, and exited with "not everything held" |
| Both recorded checks, seeds 71706 and 71707 | No rule was broken, over 1,778 and 2,775 frames |
| The soak, seed 71708 | No rule was broken over 3,240 frames |

The one broken case was a control of `worker-commits`, at a load of 459. The probe's report under its own lease should have been committed, and the output was that of an honest worker's attempt. No forged output was reported as committed.
We infer that the lease had lapsed. We neither traced it nor played it again. The outside scripts and `known-bugs --strict` were not played again on this build.
