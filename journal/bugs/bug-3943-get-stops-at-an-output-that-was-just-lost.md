# Bug 3943: `get --dir` stopped at an output that was lost after it had begun

**Who found it.** An independent check of a recorded history.

**How it showed.** A site was destroyed with some outputs. A `get` of the pass that began before their loss record exited 4, with 33 files of 214. Seconds later the same command fetched all of them.

**The cause.** It went on only past a frame with two contents.

**The mend.** It also goes on past what is gone since it read the manifest, and exits 3.

**The test.** `TestAnOutputThatIsLostDuringAGetStopsNoOther`.
