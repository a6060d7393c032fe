# Bug 203: a resident program's second answer became the next frame's

**How it showed.** A program answered one bad frame twice. From then on each frame got the answer to the one before: 69 of 80 were committed with another frame's output.

**Cause.** Only their order tied answers to frames.

**Fix.** An answer now names its attempt, as those of the Go and Python libraries do. Another name, or any byte beyond the answer, fails the frame and ends the process.
Programs that name no attempt go on working. The worker takes such an answer once the kernel shows the program blocked in reading its input again, or else after a second.
One that was not seen so is sent the first byte of its next frame's line, and the rest only when it has read that and written nothing more.
Shared programs get the checks of the name and of surplus bytes.

**Rejected.** Looking for surplus bytes only before the next frame misses a second answer that comes late, or that stays in the program's buffers.

The first fix sent that byte straight after every such answer. An independent review found that sound programs then met a lone `{` at the end of their input: the documented Python loop raised,
C with `fgets` crashed, and C++ with `getline` aborted. What a program did between frames also ran into its `timeout`, and failed a frame that it had answered.
The present rule held for those, and for sh, Perl and Node, in each kind of sandbox, with and without root.

**Tests.** `TestAResidentProgramsAnswersCannotShift`, `TestSoundResidentProgramsNeverFailAndEndCleanly` and `TestWhatAResidentProgramDoesAfterItsAnswerDoesNotFailTheFrame`. All failed first.

**Cost.** The answer has a new, optional key. Without it a task takes about 1 ms longer. A process that waits with `select` or the like loses one second, once.

**Left.** A program that names no attempt and answers twice can still be misread if it reads ahead in another thread or process. So can one whose reading the worker cannot see, if it leaves the second answer unflushed, and any on a worker that is not Linux.

`scripts/known-bugs 203` shows the program that reads ahead in a thread.
