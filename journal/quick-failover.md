# Asking others, in place of waiting

**The problem.** In deaths-at-the-peak.yaml a result's own wait was 3.5 s at p99, and the aim was 2. A dead leader cost an election's 1.5 to 3 s. Every keeper then dropped its connection, read the whole ledger again, asked every store for its backups and made a full one. A paused keeper kept its workers for 3 s, and its claims for 5.

Each of those timeouts is long because one node cannot tell a dead peer from its own bad link or its own pause. Shorter ones would suspect more peers wrongly, so we kept them, and added a question that a live peer answers at once.

| Who is silent | Who is asked | What follows |
|---|---|---|
| The leader, for 0.4 s | Every member, the leader too, for 0.25 s | If none hears a leader, the one that a majority would vote for stands at once (`ledger/deputy.go`). It is the readout's if that can be, so that no second change of term follows |
| A worker's keeper, 0.3 s after its answer was due | That keeper and another, for their weight, which takes no lock | If only the other has answered after 0.3 s more, the worker moves |
| A keeper, in the ledger, for 2 s | Nobody, but only time in which the watcher's own writes come back is counted | A keeper of its site deletes its claims. Its workers have moved by then, so their tasks are not begun twice |

The deputy uses raft's own `MsgTimeoutNow`, which the guard already judges. A wrong guess costs one election, and never a commit.

A change of term now fails a keeper's calls and keeps its watch. The stream is still with the same process, so it is the same ledger. A failed write's pause is counted from when it was sent.

**Measured** in one play on eight shared cores, with [the changes to the keepers' pace](keepers-cost.md): 1.80 s at p99, 4.26 s at worst, and 2,642 attempts for 2,640 results. The deputy stood 0.53 s after the leader lost power, and 0.70 s after it was paused. Keepers used the new leader after 0.86 and 1.00 s. No other election was held.

With frames of up to about 50 MB, the leader and a keeper lost power together, and later another two were paused together. In three plays on 16 cores the worst added wait was 3.12, 1.70 and 1.88 s, and 320 results took 321 or 322 attempts.

**A paused worker** still costs its frames the lease's 3 s. We tried repeating its young attempts after 2 s. That wasted an attempt when the worker had only moved, which `TestAFinishedLeaseIsCommittedByAKeeperThatLacksTheClaim` forbids. So only leases that it has never reported are repeated early.

**Not chosen.** A tick of 100 ms and an election after 1 s would send half as many heartbeats again, and would lose a leader to two lost packets. Taking a keeper's claims before its workers have moved would repeat all of its running tasks.
