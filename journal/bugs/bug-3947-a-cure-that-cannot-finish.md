# Bug 3947: a printed cure could not finish if the calibration's run was in its grace, or its prompt pass was stopped

**Who found it.** An independent check of a recorded history.

**How it showed.** Run 2 has run 1's calibration, and a lost frame of run 1 turns up. Run 2's results are rightly called incomplete, and ask for a redo of that calibration. If run 1 was in its grace, the command exited 4 with "run 1 was deleted". If its prompt pass was cancelled, the redo began, and waited for an input that nobody would make.

**The mend** goes by whether the obstacle can be lifted.

| The obstacle | The cure that is printed |
|---|---|
| The run is in its grace | `run undelete`, and then the redo. After the purge it is a redo with another file, as before |
| A pass above the redo is paused, and lacks one of its inputs. Cancelling a complete pass only pauses it | `pass resume`, and then the redo |
| Such a pass is cancelled, which is final | The file is incurable, so the cure is a redo of the pass that used it, with another file |

A cure was always one step of several. The first two are worked out when it is shown, so no verdict that a keeper remembers rests on a deletion or a pause. The third is a verdict, with the cancellation as a new premise.

**Rejected.** Not counting the inputs that a cancelled pass will never make would call the calibration whole, though a frame that it lacks exists. Two commands joined by `&&` would break programs that split the cure into words.

**What stays.** The calibration itself, under a cancelled pass, is incomplete for good. Its redo is `stalled` at once, and names that pass. A rolling calibration from before the last span has [bug 7020](bug-7020-a-cure-that-repeats.md).

**The test.** `TestACureNamesTheStepThatLetsItFinish`. The tester's script, which runs each cure until the run is whole, passed in both its cases and was then removed.
