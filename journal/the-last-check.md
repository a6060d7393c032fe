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
