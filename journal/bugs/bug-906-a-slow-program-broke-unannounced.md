# Bug 906: a slow program broke, and its pass said `running`

An independent review suspected it in the mend of [bug 504](bug-504-bad-last-frames.md), and a play with real processes showed it.

**How it showed.** With a deadline of 30 s, a program took 4 s a frame, and failed at the end of its work on every new one. The pass said `stalled` for under a second, and then committed the failures.
With the true deadline, tasks of two minutes went the same way in the dispatcher's test world. So nobody was told in the time that a person has to mend or pause the pass.

**Cause.** A pass said `stalled` only while frames were deferred. A frame is deferred twice the longest work time after its last failure, and its wait counts from when it was taken up. For a slow program the wait was over before it was deferred.

**Fix.** Such a pass also says `stalled` once a frame that is on its way to being deferred has used half of its wait. Only the report changes: no attempt is made sooner or later.

**Test.** `TestASlowProgramThatBreaksSaysStalledWhileThereIsTimeToMendIt` failed first. In its story the pass now says `stalled` for six minutes.

**Cost.** A bad frame in a sound, slow pass can have it say `stalled` for a while, if the program needs over a quarter of `deadline` to get past that frame.
