# A review of tasks and files

An independent review read what the documents promise of groups, spans, chains and files, and tried to make it false on running clusters.
Each fault in the code has a test that fails without its mend, unless it says otherwise.

| Fault | The rule now |
|---|---|
| A physicist's token could fill the stores to 95% with files, which nothing deletes | A store takes no new file once files fill `file_share` of it |
| A pass that was refused, for the limit of passes or for naming other files, had already made its files | Those checks come first |
| Twelve uploads at once of a file of 10 MB, which the store had, took 90 MB more of its disk. A second round took no more | Such an upload is checked, and not written. This was measured by hand |
| A run was ended too soon, and its calibration was listed as incomplete. `--file gains=1:calibration` gave it to the next run without a word | It is refused, with the redo's command and the path that takes it anyway |
| A pass two steps below a cancelled one said `running` for ever | It stalls, and names that pass |
| The documents said to run a chain again over a redo. That has only the redone tasks, so a calibration would lack the rest | They say to reprocess the input pass |
| A program could swap its task's directory for a link, and have the worker read `_output` in any directory. A pipe counted as an empty output | The worker opens the directory first, and takes only a plain file |
| A later pass that takes several slots got none beside one that takes one | It saves up one worker's slots |

## The share for files
It is checked only where a file enters. If copies for the other site or for repair were refused too, a site could be left unable to process a pass that has begun.
The price is that a store can pass its share, by the files that entered elsewhere. A file is let in while the others are below the share, so a small store still takes one of `max_frame`.
A quota for each token would need a record of who sent what, and files have no ledger. So a physicist can still use up the share, and it therefore does not bind an admin or a prompt pass.
Keeping half of it for those was not built: a store passes its share by the copies that it is sent, so the other half could be used up too.

## Saving up slots
Letting all later passes wait for the one whose turn it is would be shorter. But a live run may never leave a whole worker free, and they would then all stop. That was not built.
These are the slots' shares over two minutes in the dispatcher's model, with workers of four slots, and passes that take one and four:

| Workers at each keeper | Before | After |
|---|---|---|
| 1 | 96% and 0 | 14% and 52% |
| 2 | 94% and 0 | 48% and 45% |
| 5 | 94% and 0 | 48% and 38% |

The rest is idle, mostly while a worker drains. A prompt pass that takes four slots did not starve, since it stops other attempts.

## Incompleteness in a chain
A calibration that had read an incomplete result was unmarked, and so was a result that reached beyond a run's shortened end. Both are now worked out whenever a result is shown.
A pass's state could not carry the mark: it is counted under the keeper's lock from sets of numbers, and the scopes that say what was missing lie in packs. So `wait` lists the results.

A mark needs a cure, or `verify` would fail on that run for ever. A redo now notes, as it begins, which of its inputs have been redone, and reads those from their redos.
That is one more field of a pass. Noting it in each lease would cover destroyed outputs too, but would change the format of leases and packs, and was not built.

## What held
- The list of inputs and `missing`, with lost frames, a last short span, a task whose only input is lost, and a group with a stream's name.
- A lost frame that turned up marked each result that had done without it, also through a pass of single frames.
- Nineteen malformed groups, spans, inputs and files began nothing.
- With one site dark, the other's stores were wiped. The chain then read the replacements, once each.
- A stream moved to another buffer in the middle of a span, and another stream was added. The tasks kept their streams, and named the frame that was not delivered as lost.
- After every ledger member was wiped, the results were the same, and a new pass could read them.

A stolen worker key was only read for: a lease's MAC covers its inputs, and a permit only those and the pass's files.

## What is left
- Nothing records whether a task read an output or its replacement. Provenance names both. A result is incomplete or not by the output, even if it read the replacement.
- Showing a result looks up every result above it in its chain, but for those of single frames. That has not been measured at Halcyon's counts.
- A program that writes to a pass's file spoils it for the tasks that are running on that worker. Later ones fetch it again.
