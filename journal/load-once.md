# A setup that runs once

**The problem.** A `shared` Python program forks for each task, and so loaded a pass's calibration 48 times for 48 frames.

**Where it runs.** To load in the process that hands out the tasks is simplest, but one physicist's slow or crashing setup would then hold up the prompt pass of the same program.
So that process only peeks at a task's line, and hands its socket to a fork for those settings. That fork loads, and then forks for each task. The worker and its protocol are unchanged.
A line that does not fit the socket, with thousands of inputs, cannot be peeked at. Such a task loads for itself, which is slower and gives the same output.

**What it may depend on.** The first plan gave it the run and the pass's name. A pass over fifty runs is fifty passes, which take turns, and would have driven each other out of any small cache.
It now gets only the parameters and the files, so those fifty share one load. A rolling calibration has a new path for each file, and is loaded anew.

**Times** from `begin_pass` to the end of `wait`: 48 small tasks, four workers, three cores, three alternating trials.

| Shared Python program | Without `setup` | With it |
|---|---|---|
| A load of 2 s | 15.0, 14.0, 14.0 s | 4.0, 4.0, 4.0 s, with one load a worker |
| No load | 2.1, 2.0, 2.1 s | 1.1, 2.0, 2.0 s |

Six frames of 50 MB with the same setup took 4.0 s. Go's `ServeWith` was tested, but not timed.
