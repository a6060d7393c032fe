# Bug 1480: frames were called lost, and then turned up (open)

**See [the later entry](../going-on-without-a-dead-buffer.md),** which ends 705 and 1364, and the part of 1480 that follows a 201.

**How it showed.** In [a starved drill](../small-frames.md), the detector gave up on 23,072 frames. The judge said of 57 frames that they had been called lost, and were at a site in the end. That play's history was not kept, so we cannot look at those 57.

**Verdict.** We found no fault. The same thing happens whenever a buffer reads a request after its sender has given up, and the promises allow it: a verified copy supersedes a loss record.

**Every way to `lost`.** A catalog says so for three kinds of record.

| Record | Could slowness alone make it false? |
|---|---|
| `throttled` | No. The buffer answers 503, and 410 from then on. With a standby, it also takes a search |
| `destroyed` | No. A disk lists a copy before its commit returns, and a buffer frees a frame only after that. Each store must lack the frame in an answer to a question that was sent after the gap was seen |
| `never_received` | No, but it can be overtaken. A buffer lists the uploads under way before it lists what it has, so a frame that it has met is in one of the two. It cannot know of a request that is still in a socket, or in the detector |

**What we ran.**

- `TestOnAStarvedMachineOnlyUnreadFramesAreCalledLost` delays each frame, question and answer at random. Of 640 frames, 55 are called lost and end up saved. The buffer met each of them only after the time in its record. The test fails if a search ignores uploads under way, or dates its record by the keeper's last step.
- On real processes, once, we sent 100 frames that had loss records, and hung up on each without an answer. All 100 were saved and processed.

**Why the judge complained.** It excuses a record only if a catalog showed it before the frame's request ended. For an abandoned request that is when the detector gave up, which may be long before the buffer reads it.
We left that rule as strict as it was, since such a play fails anyway. Its message now says when and how the request ended, so the next case explains itself.

**Not done.** A buffer could drop a frame whose sender has hung up. The record would then stay true, at the cost of data that cannot be taken again.

## Why no mend is possible

Take two histories. In one the detector never sends frame N. In the other it does, and the request is held up for a time T, in the detector's own kernel or in the network. Until T has passed, every machine of the cluster sees the same in both.
The first history must give the frame a loss record after some finite time, or its run would never settle, and `wait` would never end. For any T beyond that time, the second history has the same record, and then the frame.

The buffer can then keep the frame or refuse it. To refuse makes the record true by destroying data that cannot be taken again. So the record says only that no machine is known to have had the frame, and a copy supersedes it.
Counting the unread bytes in a buffer's own sockets would cover only one of the places where a request can wait. It would also let any busy connection hold up every loss record, since nothing shows which frame those bytes name.

A second reader proposed to wait only for the bytes that were in the buffer's sockets when a keeper's question came. We first tried to show that case. On real processes, 200 requests were written to a stopped buffer, their run was ended, and the buffer then ran for 2 ms in every 200.
In 40 s no frame read `lost`, and all were saved. A search needs five seconds of the buffer's answers, and a buffer that answers also reads. So that wait was not built.
