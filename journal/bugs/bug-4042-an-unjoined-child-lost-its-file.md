# Bug 4042: a resident or shared task lost the file of a child that it had not joined

**Who found it.** An independent test of the worker suspected it.

**How it showed.** A task started a `multiprocessing.Process`, which wrote an output file 50 ms later. Python joins such a child as it exits, so one process a frame had the file. A shared task was `ok` without it, and so was a resident program's first.

**Cause.** `serve` waited only for a shared task's threads. The worker waited for a resident task's jobs only once their build had left a file.

**Mend.** `serve` gives such children the same second as threads. The worker gives it to any process that a resident task has started, until one outlasts it.

**Test.** `TestTheFileOfAChildThatIsNotJoinedIsNotLost`, which failed first.

**Cost.** A resident task that leaves a brief child waits for that. A child that takes over a second, and a shared task's `Popen`, are the rest of [bug 1755](bug-1752-to-1755-output-files.md).
