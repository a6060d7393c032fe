# Bug 6521: a huge frame took the scratch room that its program wanted

**Mended.** The test is `worker.TestAFrameOnTheScratchDiskFailsNoProgramThatWantsItsRoom`.

**The problem.** A frame of 256 MiB or more [waits on the scratch disk](../handing-over-a-frame.md), and goes back to memory once a task has found that disk full.
A full disk stood in for a lack of room. A program that reserves its room with `fallocate`, or checks it with `df`, fails with the disk half empty. That counted as its own failure, on every attempt.

**How it was seen.** A tester gave each worker a scratch disk of 620 MiB, and a pass one frame of 260 MiB. Its program began with `fallocate -l 500M`.
With 16261beb the result came in 3 s. With the frame on the disk, more than twenty attempts had failed after 70 s, and there was no result. With the mend it came in 4 s.
Programs that filled the disk by writing were handed back and then finished, as intended.

**The mend.** If a program fails while its frame is on the scratch disk, the same attempt runs it once more with the frame in memory. Only that run is reported.
A task of a huge frame that fails for another reason therefore runs twice in each attempt, and the worker then holds its frame in memory.

**What was not chosen.** To hand the attempt back, and keep that worker's frames in memory from then on, needs no second run. But one bad frame would then end the saving on every worker that it visits, and none of those failures would count.

**What remains.** The frames of a worker's other tasks also take room, as their scratch files always have. A program that reserves most of the disk can fail beside them.
