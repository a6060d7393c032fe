# Bug 2333: a resident process that could only fail was kept

**How it showed.** An independent test of ordinary programs found it. A resident script leaked up to its `memory` limit, and then answered every frame with MemoryError. Of 200 sound frames, 99 had no result after the deadline.

**Cause.** A process was kept for as long as it kept to the protocol, and the last used was picked first.

**Mend.** At its second error in a row, a resident or shared process is replaced, and a fresh one gets that task within the same attempt. If that fails too, the frames are at fault, and the build's processes are allowed twice as many errors, up to 64. A fresh one's success sets that back to two.

**Rejected.** To replace a process at every error would load the program again for each bad frame, and one broken pass would slow all the others that share the program. To treat MemoryError specially would miss a lost connection, and every other language.

**Test.** `TestAProcessThatRefusesEveryFrameIsReplaced`, which failed first.

**Cost.** A spent process still fails one attempt, which is tried again elsewhere. Twenty bad frames in a row cost three starts.
