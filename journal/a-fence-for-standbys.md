# A fence for standbys

**The problem.** A dead standby looks like one that is cut off, which may have taken a frame. So one dead buffer kept the gaps of other buffers' streams `unknown` ([bug 2312](bugs/bug-2312-a-dead-standby-kept-gaps-open.md)).
[We had argued](one-rule-for-denials.md#why-a-silent-buffer-holds-gaps-up) that only a rule which forbids the second history can help, and had rejected four.

**The rule.** Before a buffer lets in a frame of another's stream, it gives notice to all other buffers and stores, and waits for any one of them. Its fence then stays open until it has stood in for nobody for ten seconds.
Each answer to a keeper says whether the fence is closed, and how many notices that process has had from each buffer.
If a buffer's last word was that its fence is closed, and all the others have run throughout and have had no notice since, it has taken nothing. Their answers then stand for its own, in a loss record, a 404, a 410 and a run's roll call. So no denial rests on silence.

| Option | Verdict |
|---|---|
| A lease that runs out | It shows when a buffer stopped, but not which frames it took between its last answer and then |
| Notice to the keepers, or to the stream's own buffer | One fault would refuse frames |
| Notice to a few chosen machines | The keepers would need fewer answers, but a frame could be refused while some store could take it |
| Notice for each frame | More exact, but every frame at a standby would wait for a round trip |
| Notices on disk | An old or empty disk looks like one that had none. A process that has not restarted cannot have forgotten |
| The sender's word that it offered a frame nowhere else | A stream may have several senders, and plain HTTP says nothing |
| The same fence for a buffer's own streams | It would always be open |

**What it costs.** The first frame that turns to a standby waits for one round trip, as a rule within the readout. A standby that reaches no other buffer and no store answers 507, or 503 with `Retry-After`, and records no loss. No site could take the frame from it then.

**Two buffers have no fence.** With one of them dead and the uplink cut, the other could tell nobody, and would turn away frames that it has room for. We chose those frames over a gap that only waits. With three, that takes a third failure.

**What is left** is bug 1364: the gaps of the dead buffer's own streams, and those of others if the proof is broken by a restart, a second silent machine or a new map, or if the buffer died while it stood in.
