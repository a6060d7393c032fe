# Passes in detail

[The manual](../docs/passes.md) gives the rules of passes. These rare cases and thresholds buried those rules, so they are kept here, as they stand in 0.2.0.

## Beginning a pass

A run's list of passes leaves out a long list of frames or parameters, and marks that pass `abridged`. `pass show` has them.

Results beyond a run's forced end are neither counted nor listed.

If nobody opens the run within a third of `deadline`, the pass begins with the cluster file's defaults, and `run start` then refuses other settings. That wait starts again while `run start` is copying a file. For an ended run, `butterfly reprocess RUN prompt` begins it at once.

Without the ledger, `run start` opens the run with a warning. If the other site has begun the pass with other settings, it stalls once the sites are in touch. So it does if the cluster file has other defaults for it than that keeper knew.

`cluster apply` can change the key either way, and that affects only runs that are opened afterwards. So let earlier prompt passes finish, or cancel them, before you remove the workers.
Such a run lists no prompt pass. A client that asks for it gets one with the program `(none)` and no tasks, which is complete once the run has settled.

## Tasks and their inputs

A stream that joins the run later joins the first group, by name, that it matches. The prompt pass cannot have an `input`.

A task is addressed by its group's name and its first frame, and `--streams` then names groups. It starts once each input is at one site, or is known not to come. It may have 65,536 inputs, from about 1,400 streams.
A task is never divided, so `--frames` and `--every` are refused if they cut through a span. Choose such frames in a pass with no span, and gather its outputs in another. Moving the run's end later adds no frame that was not chosen. With an `input`, `--frames` chooses whole outputs by their first frames. If it names all their frames, the pass keeps to an output that the run's end cut short. Should that need a redo once the end has moved, begin a new pass.

With `every` and `groups`, a task is a group's frames of one number. To sum up a sample over time, take it as the `input` of a pass whose `span` is a multiple of `every`.
A pattern that matches nothing, overlapping groups and a circle of inputs are refused.

A number outside its stream's extent is no input: it is neither named nor counted, and a span with only such numbers is no task.

If the detector stops in the middle of a span of the prompt pass, the frames not yet sent count as `unknown` too, unless the span takes over half of `deadline`.

A frame stays `unknown` if its stream has passed over it and then stopped while the run is open, or if a buffer that may have taken it is dead. Tasks wait for it for 45% of `deadline`, and then go on without it. A task that has nothing else to read does not run, and is itself `unknown` to the next pass.

If the frame comes, keepers redo the tasks that did without it, from the top of the chain down. Each redo is a new pass, named `PASS-redo-N`, and no committed result changes. After eight such redos of one pass, `wait` prints the command for the rest.

A pass is not complete while one of its frames is `unknown`. Once the run has ended and the pass has done all that it can, `pass show` says so and counts those frames in `unknown`, and `butterfly wait` exits 3. The next run does not wait for such a pass's calibration, and takes the last whole one.

A buffer may also have frames that nobody has heard of: of a stream that the run left out, or outside a stream's extent. So such a run does not settle, is not purged, and has no complete pass until those streams' buffers have answered since its end, or have been given up.
Its tasks do not wait for that. `gaps` names the machine and exits 3. After 45% of `deadline` the run has bundles, the pass names the machine in `awaited`, and `wait` exits 3.

## Redos

`wait`, `verify`, `get`, `export` and `results --follow` then exit 3. Run the command in the result's `redo`, wait for the new pass, and look again. One command covers a row of up to 1,000 tasks, in all groups that need the first. In a chain, the inputs' commands come first.

If the program fails in the redo, that failure is the replacement, and counts among the pass's failures. A pass that begins after that reads the replacement. A redo has only the tasks that were redone, so do not use it as an `input`.

If the redo gives the same bytes, they take the old output's place. Otherwise the result's `replaced_in` names the redo. If only the log differs, the old paths also serve the redo's output and files.

`butterfly reprocess RUN NEW-PASS --redoes PASS` begins a redo by hand. It has that pass's tasks, of which `--streams` and `--frames` may choose some. An admin's `butterfly redo WORKER` redoes a worker's results, and marks them and all that was made of them as incomplete meanwhile.

## Files and calibrations

If a file's output turns out incomplete, so are the pass's results. Redo the output and, if that gives other bytes, the pass. Until then the output's run is deleted only with `--force`.
After its purge, or if the output's redo fails, use `reprocess RUN NEW-PASS --redoes PASS --file NAME=PATH`. To use incomplete bytes on purpose, name `files/CHECKSUM`.

- **A file is at both sites before its pass begins,** or on two machines if a site is dark. A prompt pass has a deadline, so for it a site also counts as dark if it has not taken the file within 4 s and a second for each 20 MiB. If copying outlasts `--patience`, run the command again.
- **Files cannot be listed or deleted.** A store refuses new ones beyond its `file_share`, or 10,000 files.

Runs follow each other as the ledger took their openings, or their first frames if those came before an opening from a cut-off site. While a site is silent, any run with frames may have been opened there, and counts.

If a chosen calibration can no longer be read, frames wait for it as they would for an `unknown` frame, and redos until it is lost. While the sites are apart, all wait until it is lost.
It is then withdrawn until it is back at both sites. Meanwhile all new attempts, also those of redos, take the one before, and `pass show` says so. Afterwards they get the first choice again.
The calibration with which a run began is waited for in the same way. The newest one that can be read then takes its place for good. If there is none, the pass stalls until there is.

## Builds, workers and room

The vote takes 5 s if absent workers could overturn it, and a third of `deadline` if it is close. A build that has once been replaced never wins again by its numbers: a pass waits, and says why, until no worker offers the newer build and one that had it has gone back. Workers with another build get none of the pass's frames, so install a new build between runs, or under another name.
Once `cluster apply` has changed a program's `command`, `dir` or `build`, a worker's offer counts only when it has read the new files.

Within a pass the oldest frames go first. While the live run has a backlog, one task in sixteen goes to a stream's newest frame, so that today's data can be seen.

A worker whose tasks or transfers take over twice as long as its peers', and at least a second more, is the last resort of the first three. It gets their frames only when those have waited as long as it would delay them.
A read that crawls at such a worker is tried elsewhere too. What is known of a worker fades by half each minute, so it is tried again now and then.

A tenth of the slots is kept free for the highest of these that has work, with the memory and devices for a tenth of its tasks, and a calibration may use half of that. A prompt pass or a calibration that has waited for a tenth of `deadline` stops the youngest attempts of passes below it.
A later pass whose program takes several slots waits for that many to fall free on one worker, and so does one that needs memory or devices. If that would leave less than the tenth, its keeper leaves the live run to another keeper, at either site, that has enough idle slots for it. With no such keeper, the pass waits.

Owners share the slots that prompt passes leave, in proportion to their weights, and an owner's passes share equally. Running attempts are not stopped to even the shares. The cluster file's other passes count as one owner, with the default weight.

A later pass's outputs may fill a disk to 85%, and one pass may take four fifths of the room that the others leave. All of one owner's passes may take half, unless that is the admin or has `output_bytes`. The passes that every run gets may go on to 95%. A pass that finds no room stalls until there is some.

You cannot discard the prompt pass, its redos or a calibration with a `span` that it follows, nor a pass that an unfinished one reads. Only an admin may discard somebody else's pass, or one from which somebody else's has its input or a file.
