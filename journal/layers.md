# The layers of internal/

**Problem.** `internal/` had 42 packages side by side, some with names such as `thrift`, `leisure` and `annex`. A newcomer could not tell the roles from their tools.

| Option | Verdict |
|---|---|
| Group everything, with the five roles under `role/` | Not chosen. The roles are what a reader looks for first, and most planted bugs name their files |
| Leave the roles at the top, and group the rest [by layer](../docs/architecture.md#the-rest-of-the-tree) | **Chosen.** There are thirteen entries |
| Merge `thrift`, `leisure` and `stack` | Only the last two. The first has C code, which every user of `wire` would then have built |

| Was | Is |
|---|---|
| `leisure`, `stack` | `base/sched` |
| `thrift` | `node/wakeups` |
| `annex` | `model/attachment`. Fields and the stored format keep the old word |
| `strain` | `flow/queueing` |
| `worker/watch` | `worker/trace` |
| `cluster/local` | `command/local` |

The other packages kept their names. Older entries and patches in this journal have the old paths.
