# The claims that a bug has no mend, as a second reader found them

A bug is given up only if somebody who did not write its argument agrees that no mend is possible. An independent tester read these arguments in the bugs' own files, and ran nothing.
All of these bugs stay among the known issues. Where the verdict is not "proven", a mend is left to try.

| The claim | Verdict |
|---|---|
| 1364, 2312: gaps stay `unknown` while a buffer or standby is dead | Proven for the loss record and `wait`, given that a lone buffer must take frames. Not for the rest of the README's row: later passes could go on marked incomplete, and "a buffer restarts while a store is dead" is not argued |
| 1366: 503 in place of 404 or 410 | Proven for a frame that was never sent. Not argued for one that is deleted, or already has its loss record. That needs the step that it may have been sent again, which 1480's proof does not count as making a record false |
| 3121, in another cluster with only the early bundles | Proven: the inputs are the same bytes |
| K2.25: f8cda1f's false losses | Proven, if that release recorded nothing of a run's streams, which I did not check |
| 3123: a tape copy cannot be read while it is on the archive's disk | Holds, if the API is as stated. To evict without waiting for that is a choice, like the two that its entry admits |
| 703, on one machine | Proven |
| 114: a site that ran on through a wipe | Proven: no packet crosses the cut |
| 704: two runs of one number become one after `--join` | Not proven. It shows only that neither can be renumbered. The join has noticed the clash, so it could refuse, or set that run aside, as the journal's own advice does by hand. A choice |
| 810's rest | The two histories are alike, but "it must succeed" is not proven. The same entry makes several whole restores need `--accept-loss`. Doing so whenever a keeper has no note and a home store is emptied would close it, at a cost in convenience. A choice |
| 3163's rest | The histories are alike, so no loss record is possible. But silence is not forced: a doubt is true in both, and the mend already gives one after an emptied disk that may have held nothing. Doubting every restart that nobody heard is costly, not impossible. Proven in part |
| 706 | Proven only for a sender that hears no keeper that knows. The five seconds, the first keeper's word and narrow tokens are choices. "The stream has no other buffer" is out of date, since it has a standby |
| 110 | Proven |
| 802 | Proven for pauses beyond about half the deadline. The two cases of 20 s are a choice, as it says |
| 207 | Proven, given that a run which nobody has opened must be processed by the deadline, and that a lone site must take an opening |
| 1480 | Proven for a request that is held up outside the buffer. Not for K2.18's own case, a request in the buffer's socket: to wait only for the bytes that were queued when the question came is bounded, so no busy connection would hold records up. That would narrow it, not remove it |
| 2614's rest | Proven for unbounded delays, as long as commands without a version are allowed. A 428 for any that undoes a recent command would narrow it, and is not discussed |
| 869 | Proven, for both cases |
| 1755's rest | Holds if a task may leave a process behind. The proof says that the manual allows a daemon, but I found no such sentence in programs.md, which says only that no child outlives its program. So that premise rests on a test |
| 3183 | Not proven. It names a mend that makes both programs right, a fresh process for each such task, and rejects it for speed. Speed is no reason to keep a wrong output. It would touch only programs whose lasting threads write by the fixed path |
| 3182 | Proven for relays and untraced programs, short of refusing them. Not for `signalfd`: that program is traced, the worker already hears of its `signalfd4` (watch/call_linux.go:74), and could watch the read, as it does `sigwait` |
| 913 | Proves that the worker cannot guess. It does not rule out demanding `build` of a command that is unverified, which fails closed at the cost of one line. A choice |
| 1080's rest | Not proven. It shows that an `lstat` cannot be noticed. But its list of exact views leaves out a mount in a namespace, which needs no tracing, and which the same entry calls exact and rejects for its side effects. |
