# A site's maintenance

**Problem.** Stopping a site on purpose left eight alerts pending, and killed its workers' tasks.

| Where the fact could live | Outcome |
|---|---|
| A key of the cluster file | Not built. Every later `apply` from an older file would end the maintenance, or begin it again |
| A key of its own in the ledger | Not built. It needs a mirror, a backup and a restore, and a keeper without the majority would not know it |
| **A field of the map, in the same epoch** | Chosen. The map is swapped as a whole, so two sites never begin at once. It is already spread, saved and restored |

Only the site and the end time are recorded. Whether the workers drain, and whether alarms are quiet, is worked out by each keeper from its status.
The end of a drain must not need a write, since the other site's going dark may take the ledger's majority with it.

The drain lowers the slots in each heartbeat to the tasks that it reports as running. Neither the workers nor the scheduler know of maintenance.
It stops while a frame has waited for a third of the deadline. That one rule covers a stand-in that has too few workers, the wrong build or a slow link.

With 240 streams on two crowded cores, the command took 0.9 s and 4 s in two plays. Tasks of 3 s had drained 17 s after it was given. `status --check` exited 0 after the site had been dead for 25 s.

A late copy of a request can begin a maintenance again after its end. That shows in `status`, lapses by itself, and costs no frame, so the requests have no version.
