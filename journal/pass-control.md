# A pass that can be stopped, and keeps to one build

## The problem
A pass was one immutable key. Using it as an operator would showed three faults.

- `run start --param gain=2`, four seconds after the first frame, exited 0. Keepers had waited three seconds for the opening and begun the pass without parameters.
- Nothing could stop a pass, so one with a program that no worker had kept its run from ever being deleted.
- A program edited in mid-run gave one pass 555 outputs of one version and 273 of the other, with no trace.

## Stopping a pass: a condition on the commit
Each pass has a `control` key, and every commit is conditional on that key's revision. Two other ways were only reasoned about:

| Option | Why not |
|---|---|
| Keepers stop when they see the change | A commit that is on its way, or comes from a keeper that lags, lands after the operator was told "cancelled" |
| Void the entries that follow the change, as duplicates are voided | A mirror that loads afresh sees only the last control, so it could not tell which entries fell in an earlier pause |

`TestACommitOnItsWayIsRefusedOnceThePassHasChanged` catches a commit in transit and delivers it late. With the condition taken out, it lands in all three cases.

The first commit writes the pass's build into the same key. Other keepers' first commits are refused once for that, and are sent again 200 ms later. That cost, once a pass, was not measured.
Fixing the build when the pass begins was rejected: a program that is broken from the start could then not be mended without a command, and no worker may be there to ask.
The price is that in a mixed farm the fastest build wins, even if few workers have it. `pass show` lists the builds by slots.

## What a build is
A checksum of the command's file, of the arguments that look like code, and of the other arguments' text. Reasoned about and rejected:

- *Every argument that is a file.* A log or a lock file would change the build with each frame.
- *The interpreter too.* Two sites seldom have the same `/bin/sh`, so half the workers would get nothing.
- *Copy the files and run the copy.* A script finds its neighbours by its own path.

The worker cannot see when a program reads its files. It compares their inode, size and change times before and after each frame, and drops the output if anything differs.
That also catches a file that was edited and put back.

## Opening a run
Opening now begins the prompt pass in the ledger, which gives one of two rivals a 409. Refusing to open without the ledger would close every race, but
a run that began during an outage would then always be processed without calibration. So the answer is 202, and the run's record is compared with the pass ever after.
The record's merge used to keep the earlier of two openings and forget the other. It now remembers that there were two.

A pass in conflict stops, and does not merely raise an alarm: late results cost time, while results with the wrong calibration may be used.

At first each keeper looked for conflicts twice a second, to spare the dispatcher the keeper's lock. A test failed once under load, and we took that for a small delay. It was worse: a conflict comes to light
when the ledger returns, which is also when a backlog is waiting. With four frames waiting, the pass took them in 2 of 4 plays. The run's record now reaches the dispatcher together with the frames, and is compared with
the pass whenever the dispatcher asks what is due. A keeper that has not yet heard of the opening still cannot know.

## Found on the way
- A failure that the keeper itself concludes, of a frame that kills its workers, had no build, and the ledger refused it for ever. An existing end-to-end test hung.
  An attempt now starts with the build that its worker announced.
- A keeper's announcement was cut off at 4 kB. A few stalled passes with long errors would have made it unreadable, and its workers invisible. This was found by reading.

## A test that needed a quick machine
`TestPausingResumingAndCancelling` wanted the headline "A prompt pass is paused". At a load average of 800 the pass's deadline went by first, and the headline was rightly "Results are late".
It now takes either, and also wants the sentence that names the paused pass.

## The vote for a build, and the rules of redos

This is the detail behind [docs/passes.md](../docs/passes.md).

The output of a task of one frame, whose frame is lost too, cannot be made again. It stays marked, and like a lost frame does not keep its pass from being complete.
A paused or cancelled pass gets no redo unasked.
While the sites cannot hear each other and both reach the ledger, the other site's outputs are redone only if another pass reads them, and only once. So a pass may not be complete here until the link returns.

`butterfly redo WORKER` begins the same kind of pass, and so does `butterfly reprocess RUN NEW-PASS --redoes PASS`.
The first also *distrusts* the worker: its results, and all that were made of them, are [incomplete](../docs/passes.md#missing-inputs) until they have been redone.
That needs the admin's token, and is for good. It covers the worker's results so far, and any more that its revoked certificates have made, also beyond a run's end and in deleted or purged runs. `wait` says how to redo those that the command could not.
If one pass's redo is refused, it goes on with the others, and then fails. A redo whose program has left the cluster file marks the results, and gets none: list the program again, or cancel the redo, which leaves the marks.

The first result fixes a pass's build, and workers that have another build get none of the pass's frames. `butterfly status` lists the workers that differ from the majority.
So install a new build between runs, or beside the old one under another name.

Being first gains a worker nothing:

| The commonest build | A new pass takes it |
|---|---|
| could not be outvoted by the workers that are absent or lack the program | at once |
| leads with at least two names, or with one if the cluster file lists only two, and by no fewer than the workers that are there without the program. Half of the workers must offer some build, or one of its own must have been in the last majority | once it has led for 5 s |
| leads by less, or is tied and has the most slots | once it has led for a third of `deadline` with frames waiting, during which the pass says `stalled` |
| has been replaced on most workers, as keepers remember in `farm-seen`, and those are down | never. The pass says `stalled` |
