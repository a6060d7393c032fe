# Bug 203: a resident program's second answer became the next frame's

**How it showed.** A program answered one bad frame twice. From then on each frame got the answer to the one before: 69 of 80 were committed with another frame's output.

**Cause.** Only their order tied answers to frames.

**Fix.** An answer now names its attempt, as those of the Go and Python libraries do. Another name, or any byte beyond the answer, fails the frame and ends the process.
Programs that name no attempt go on working. After such an answer the worker sends the first byte of the next line, which is always `{`, and waits until the program has read it.
A program that reads, answers and reads again has by then written all that it will. Shared programs get the checks of the name and of surplus bytes.

**Rejected.** Looking for surplus bytes only before the next frame misses a second answer that comes late, or that stays in the program's buffers.

**Test.** `TestAResidentProgramsAnswersCannotShift`, with five kinds of mistake. It failed first.

**Cost.** The answer has a new, optional key. Without it a task takes a little longer, up to 20 ms beyond the program's next read, and the program's input ends with a lone `{` when it is retired.

**Left.** A program that names no attempt, reads ahead in another thread or process, and also answers twice with a pause between, can still be misread. So can one that names none on a worker that is not Linux.
