# A review of the mends of bugs 3421, 6060 and 3801

We used clusters of `butterfly up` as ordinary users do, and compared them with the build from before these mends. No frame was lost, and no answer was wrong.

## What broke

An owner who discards can fill the stores, whatever the quota ([bug 7040](bugs/bug-7040-discards-outrun-a-quota.md)). A control for that showed that an owner's share is looser than half ([bug 7041](bugs/bug-7041-an-owner-takes-more-than-half.md)).

## What the check of a keeper's certificate costs

These are seconds on a crowded machine. `status` and `get` were timed three times each, alternately, and the last two rows once.

| Case | Before | Now |
|---|---|---|
| `status`, all well | 0.04 to 0.06 | 0.05 |
| `get` of 1 kB, all well | 0.04 to 0.07 | 0.05 |
| Either, with three keepers a site and the other site black-holed | 0.04 to 0.08 | 0.05 to 0.07 |
| Either, with one keeper a site and the other site paused | 0.03 to 0.06 | 1.04 to 1.06 |
| 24 forked Python readers, four at a time, in that last case | 0.5 | 6.5 |
| `send` exits, with the site that it asks first dark | 1.2 | 2.1 |

The last row showed with a paused site and with a black-holed one. It is the wait for `send`'s note about the run, which went from one second to two. The frames are durable by then, but a script that runs `send` once a file loses that second each time.
Asking both sites at once should end it. We left it, since a site that has not yet heard of a run's opening might then give a false note.

## What held

- **Senders.** The command, which uses the Go sender, and the C++ and Python senders delivered every frame with all keepers dead, paused or black-holed, with none listed, with a dark site, with no majority, and after `init --renew`. C++ and Python took as long as before.
- **Readers.** The command and Python worked through a TCP relay, beside a revoked keeper, after its renewal, and under a new authority. So did 64 Python threads, and forks.
- **Discards.** An admin's discard freed the room, also at a paused site and a dead store once they were back, and across a keeper's restart. So did that of a redo, and a purge. A drain waits for an admin's discard, and the refusal to remove the store says so.
- **Upgrades.** If a store had missed a discard under 8af883bb, under the previous build, or under an earlier authority, `owners` listed the pass, and a second discard freed it. Both builds' maps were taken, and replaced by `apply`.
- **Maps.** We added and removed a keeper, a store, a worker and a buffer, drained a store, and replaced a keeper and a store. A keeper was removed beside a dark site. Without `authority.pem` that was refused, and another setting was applied.

The forgeries were played only by the mends' own tests. We did not try a proxy that ends TLS, or a cut that leaves both sides running.
