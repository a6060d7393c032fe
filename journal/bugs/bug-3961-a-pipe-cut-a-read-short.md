# Bug 3961: after one chance failure, a program read only the start of each frame

**Who found it.** An independent test of the mend of [bug 3346](bug-3346-a-program-polled-its-frame.md).

**How it showed.** A program failed once before it read, and so got its frames in a pipe from then on. It took each with one `read`, which gave 65,536 of 3,000,000 bytes. All results were `ok`.

**Cause.** The tracer gave the pipe a file's size and position, but not its reads.

**Mend.** When a `read` or `readv` of that pipe ends short, the tracer fills the rest of the buffer from the pipe.

**Rejected.** To try the file again after the pipe has worked: a program that fails at random passes that test too. To void a process that leaves bytes unread: `dd conv=sync` reads them all, and is misled all the same.

**Test.** Four more cases of `TestAPipeMisleadsNoProgramThatFailedByChance`, which fail without the mend.

**Cost.** A process with a piped frame stops at each of its reads, of any file. That was not timed.
