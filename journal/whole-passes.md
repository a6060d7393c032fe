# Outputs are made again, and a pass is whole or not

## The problem
An independent review destroyed a site while it alone had four outputs. `wait` exited 0 although they could not be read. Once the site was rebuilt, `verify`
printed a `reprocess` command without the pass's parameters, so the cure made `gain=1` beside neighbours with `gain=2`.

The example's `calibrate` also gave constants, with exit 0, from a pass that was cancelled after 4 of 48 frames, and from 32 results beyond a forced end.
Each of `wait`, `verify`, `results` and `Follow` had its own idea of when a pass is done.

## Making an output again
| Option | Verdict |
|---|---|
| Reopen the frame in its own pass | Reasoned about, and rejected. "Has a result" only grows, and claims, leases and the commit all lean on that. Other bytes would need a second pass anyway |
| Begin an ordinary pass that redoes the first | Chosen. Leasing and the commit do not change. `redo` and `reprocess --redoes` begin the same kind, and the keeper fills in the program, build and parameters |

If the redo's checksum is the committed one, a keeper copies the bytes to the committed name. The copy is `pending`, so the rule that keeps winners decides on it too.
Serving the redo's copy under the old name would have saved that step, but the catalog would have called the output lost for ever. The price is that these few bytes pass through a keeper.
The program is told the name of the first pass. One that prints its pass's name could otherwise never make the same bytes.

Every keeper tries to begin the redo. A name that is a hash of the frames would let two keepers that see slightly different losses begin two overlapping passes.
So the name is the first free `PASS-redo-N`, and the ledger gives it once. In lose-a-site.yaml three keepers tried within 0.2 s, and there was one redo.

## A wrong guess: waiting for the loss record
The first design redid only outputs with a loss record. But silence never records a loss, and a whole site is never counted as gone. A destroyed site would have held its
outputs' pass until it was rebuilt. An output can be computed again and a needless redo changes no result, so one that stays unreadable for half to all of
`store_grace` is redone too. That reuses the setting that says when a silent store's copies are replaced.

## Whole
`whyIncomplete` in keeper/passes.go decides, and the state `complete` follows from it. A second flag beside `complete` was rejected, since every reader would have had to know to ask for it.
The price is that a complete pass is `running` again while one of its outputs is out of reach.

Results beyond a forced end are left out of listings, and not marked, so that a reader who knows nothing of this is right too. A follower may have had them already.
`Follow` therefore compares its count with the pass's at the end. One that resumed from a cursor cannot, and is not told.

## What it cost, and what is not shown
The product grew by about 280 lines, where 100 were hoped for. No code could go in exchange, since no code did this before.
With the redo taken out, 60 random schedules of the simulation still passed: they seldom destroy an output whose frame survives. One story now does, and fails without the redo.
No test destroys a replacement in turn. The code treats a redo as any other pass, and the first result then points to the redo's redo.

## Tests that changed
- `TestVerifyFindsEachKindOfDifference` expected a difference for each destroyed output. It now expects one for the pass that is not complete, since a replaced output is no difference.
- The false keepers of the client's `TestFollowGivesEachResultOnce` also answer for the pass, which `Follow` now asks for.

## Verifying an open run
At first `verify` counted every pass of an open run as a difference, since none is complete. Seven cluster tests failed, and we began by changing them. But they do what an operator does
after a repair during a run, and a check that always fails tells that person nothing. So the tests stayed as they were: a pass that has all its results so far is no difference, and `verify` says that the run has not ended.

## What each command does with doubt

This is the detail behind [docs/commands.md](../docs/commands.md).

  A keeper that is cut off, or without the ledger's majority, [says that it may be behind](../docs/promises.md#the-fine-print), and the command asks the others. If none knows better within its patience, the command exits 3.
  `gaps`, `where`, `results`, `pass show` and `run list` still print what that keeper knows. `wait` and `results --follow` go on waiting. Without the ledger, `run list` lists the runs without their passes, and says so.
  Questions about one site's own disks (`gaps`, `verify`, `get --local`) never go to the other.

- `get --pass` fetches an output's replacement, if it has one. If that is [provisional](../docs/passes.md#outputs-that-cannot-be-read), it fetches neither, and exits 3. It fetches an output that awaits a redo, and exits 3. `file get PATH` never gives a replacement, and exits 3 for an incomplete output. `get --local` with FRAMES gives a site's copy as it is, and exits 3 if the site knows it to be incomplete. Otherwise `get --pass` with FRAMES adds a note if the pass is stalled, as by a conflict.
