# Bug 214: results were made with the wrong program or parameters

**Superseded:** see [the later entry](../what-a-build-covers.md).

An independent review found these.

| How it showed | Cause | Fix |
|---|---|---|
| One stale worker of eight made 60 of 60 results, because the others lacked the program for 4 s | A worker without the program counted as having abstained for good | It counts as absent, since it may yet vote |
| `run start --param` at a cut-off site exited 0, and the other site processed the run bare | Nothing told an opening that had reached another location from one that had not | If neither the ledger nor a second location has it, and it asks for more than the bare pass, the answer has `unheard`. The command and both clients then fail |
| `max-gain` and `max_gain` shared a variable | Only files' names were compared | `cluster.CheckParameters` refuses them, in a request and in the cluster file |

The other site cannot wait for a dark one instead, since a run that nobody opens is promised its results too. The unheard opening is kept, so that the pass stalls if it did begin otherwise.

**Tests.** `TestAStaleWorkerDoesNotChooseTheBuildWhileTheOthersInstallTheirs` and `TestParametersThatMayNotBeHonouredAreNoSuccess`. Both failed first.

**Cost.** A pass whose program is on one worker of many waits a third of `deadline`, unless its build is named. So does one whose program is on fewer than half of those that are there. The answer to an opening has a new key.

**Review.** An independent review found that two stale workers still won if the others lacked the program for over 5 s. A lead of 5 s now counts only if the workers that are there without the program are too few to turn it.
`TestTwoStaleWorkersDoNotChooseTheBuildEither` failed first. It also weighed an error for an unheard opening over plain HTTP, and kept 202, since the run is open and callers rely on that answer at a site that is alone.

**Plain HTTP, mended later.** An unheard opening that asks for more than the bare pass is now a 503, which sends its caller to the other site, unless the request has `Butterfly-Accept-Doubt: true`.
The run is open all the same, and a bare opening still gets 202. `TestParametersThatMayNotBeHonouredAreNoSuccess` shows it.

**Left, and why.** Stale workers still choose the build if the others are down for over 5 s, or lack the program for a third of `deadline`. A keeper knows a build only from the workers that offer it.
So it sees the same whether the absent workers have a newer build, or have the same one and will stay away. In the second case promise 4 demands results from those that are there.
A longer wait would only move the limit, and delay every pass during an outage. Naming the build is the one cure.

`scripts/known-bugs 214` shows two stale workers that choose the build while the others are down. One stale worker of four did not, in 20 s.

**An independent tester** reran the three scripts, which pass, and tried nothing further.

## A minority no longer chooses in 5 s

The argument above forgot that a keeper has seen the absent workers before. A vote now remembers the builds that could not be outvoted, and which workers had the last.

| The workers that are up | Their build is taken |
|---|---|
| include one of that last majority, or are half of those listed | after 5 s, as before. So an outage, or a rollback during one, costs nothing |
| are fewer, and none is known to have been up to date | after a third of `deadline` |
| have a build that has been replaced, and never had the new one | never. The pass stalls and says why |

`programs.NAME.id` names the build, and so replaces the vote. `TestAFewStaleWorkersDoNotChooseTheBuildWhileTheOthersAreDown` failed first.
One case of `TestWhenAVoteIsFirm` asserted the bug, that two workers of eight win in 5 s, and now asserts the opposite.

**Left.** The memory is a keeper's own, and ends with it. After a restart, stale workers win if they are half of all, or if the others stay down for a third of `deadline`.

## The memory outlasts its keeper

Each keeper now writes that history to `farm-seen`, and keepers pass it on in their census, so one with an empty or old disk learns it. The history with more changes of the winner is the later one.
It names workers, since their places in the cluster file shift. `TestAReplacedBuildIsKnownAfterARestartAndToKeepersThatMissedIt` covers both.

The builds of earlier passes, which the ledger has, were the other option. They miss a build that was installed and not yet used, and do not say which workers had it, so every rollback during an outage would stall.

**The limit.** A build that no keeper ever saw on most workers, or whose history went with every keeper's disk, cannot be told from a new one.
`TestAStaleBuildOnMostWorkersIsNotChosen` in internal/keeper/dispatch is expected to fail.

## What was left is the promised behaviour

That expected failure gave three workers one build and one worker another, and wanted the one to win. The review's first case has the same census, and wants the many to win.
Only the builds' names differed, which are checksums in real life. The documents promise the build that most workers offer, and every result names it, so the test asked for a broken promise.
It is now `TestOneWorkerWithAnotherBuildDoesNotTurnTheVote`, and no code changed. An installation that has reached a minority has not yet replaced anything; `programs.NAME.id` makes it count at once.
