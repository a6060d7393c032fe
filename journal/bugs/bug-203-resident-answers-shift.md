# Bug 203: a resident program's second answer became the next frame's

**How it showed.** An independent review found it. A program answered one bad frame twice. From then on each frame got the answer to the one before: 69 of 80 were committed with another frame's output.

**Cause.** Only their order tied answers to frames.

**Fix.** An answer now names its attempt, as those of the Go and Python libraries do. Another name, or any byte beyond the answer, fails the frame and ends the process.
Programs that name no attempt go on working. The worker takes such an answer once the kernel shows the program blocked in reading its input again, or else after a second.
At first, one that was not seen so was sent the first byte of its next frame's line, and the rest only when it had read that and written nothing more.
Shared programs get the checks of the name and of surplus bytes.

**Rejected.** Looking for surplus bytes only before the next frame misses a second answer that comes late, or that stays in the program's buffers.

The first fix sent that byte straight after every such answer. An independent review found that sound programs then met a lone `{` at the end of their input: the documented Python loop raised,
C with `fgets` crashed, and C++ with `getline` aborted. What a program did between frames also ran into its `timeout`, and failed a frame that it had answered.
The second rule held for those, and for sh, Perl and Node, in each kind of sandbox, with and without root.

**Tests.** `TestAResidentProgramsAnswersCannotShift`, `TestSoundResidentProgramsNeverFailAndEndCleanly` and `TestWhatAResidentProgramDoesAfterItsAnswerDoesNotFailTheFrame`. All failed first.

**The rest, mended later.** A program that read ahead, in another thread or behind a relay, was seen reading while it still had an answer to give. So was one that took the first byte early.
A process that names no attempt is now kept only if it does nothing but read: it has one thread, and any process above it only waits for it. Any other is stopped after its answer.
If it had had an earlier frame, that answer is not trusted, and a fresh process gets the frame. The early byte is gone. `TestAProgramThatReadsAheadCannotShiftItsAnswers` shows it, and `TestAPlainProgramThatNamesNoAttemptStaysResident` what is kept.

**Cost.** The answer has a new, optional key. Without it a task takes about 1 ms longer. A program without it that has threads, or runs on a worker that is not Linux, is started anew for every frame.
So is one that has a relay or waits with `select`, which also loses a second each time.

**An independent tester** reran both scripts, and ran programs that name no attempt on a cluster: plain, below a shell, with a thread, behind a relay, with a second answer 1.5 s late, and with one that stays in its buffer. No frame got another's output, and the plain ones stayed resident.
