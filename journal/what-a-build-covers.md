# What a build covers, and why the vote stays

## The ID (bugs 913, 923, 6100 and 6101)

The worker used to parse a command for its scripts. It missed modules (913), and took logs for scripts (923). A program now declares its files, so the ID covers all that is copied, and no command is read to find those.

| Case | Decision | Rejected |
|---|---|---|
| A linked file | Covered if it is executable or named like code | To cover all: a calibration that is meant to change would stall the pass |
| A linked directory with code | Refused until there is a `build` list | To cover it: it may be a software stack, walked twice for each task. To demand a list for every link: geometry needs none |
| An absolute path in the command | Covered by the same test, or as an interpreter's script | To drop it: `python3 /opt/reco.py` would lose its check in silence |
| A linked directory below an entry of `build` (6100) | Followed | |
| A stale `__pycache__` (6101) | Python gets a cache in scratch for each build | To compare files' times of change: a copy by `rsync` gives any order. To checksum the bytecode: it differs between machines |
| A `sha256:` that nothing checks | The command must name it | To checksum an image: that is what listing its file does |

Five patterns that followed interpreters and their options through a shell's line went, with the worker's "doubts". Two lists of names remain, of interpreters and of suffixes.
Code that is neither declared nor named, such as an installed package, is outside the ID by the contract, and `pass show` still calls such a build unverified.

**Cost.** A changed copy is now a new build. A program that writes into its real `dir` stalls, and is told to add `build`. The ID of a program with a `dir` and no list changes with the upgrade.

## The vote

The aim was that a stale build can never win by numbers, so that the vote could go. All of this was reasoned, and only the last row was built.

| Design | What it costs |
|---|---|
| Every program names its `id` | A step at each release, also for `up` and `sha256sum`. The admin's machine cannot compute an ID of files that it lacks |
| A pass waits while workers disagree | One odd batch job among a thousand, or one stolen key, stops every new prompt pass. So does a `sha256sum` that differs between the sites |
| The newest build wins | One trial installation takes the whole pass to one worker. At a first start, no order is known |
| **The vote stays, but a build that was once replaced cannot come back by its numbers** | A pass waits during a rollback, until no worker offers the newer build |

So a release that has reached only a minority still loses to its predecessor, unless it is named. Whoever installs a release in a new directory, and applies that, has named it without knowing an ID, and the manual now advises that.
