# Bug 1710: frames that both archives had lost were called safe

**How it showed.** We evicted a run at both sites, removed one bundle from both archives, let `verify` find that, and read what each command said.

| Command | Said | Says now |
|---|---|---|
| `gaps` | "saved: safe, and will be copied here unasked. `butterfly get` reads them now" | that no copy is known |
| `where` | "is saved", "still to reach corbel and ridgeway" | that it is missing, and why |
| `get` | 503, "exists", until its patience ran out | 409 at once, and why |
| `run list` | "settled, evicted" | how many frames are in no store or archive |
| `status` | a warning, with the advice to bring back silent machines | an alarm that names the run and the archives |

**Cause.** `saved` is a record of where a frame once was, and the commands took it for where it is. Before eviction the two differed only until a loss record was written.
A frame that an archive lacks got no such record, since a mistyped address or a mislaid tape looks the same.

**Fix.** The catalog's summary has one set, `Vanished`, and the commands' words follow from it. At first the state in JSON stayed `saved`. The run counts them as `vanished`.
`gaps` now words each saved frame by the reason for which it is missing, which also covers one whose stores are all silent.

**Test.** `TestNoCommandCallsFramesSafeThatBothArchivesHaveLost` also puts the bundle back, and reads the frames.

## The state itself

An independent reading of the promises held that a catalog must not call such a frame `saved` either. It now reads `unknown` at once, and the usual search gives it a loss record, so every store must deny it too.

| Question | Answer |
|---|---|
| When has an archive denied a frame? | When it lacks the bundle under the address and the identity that it was given it with, or is given up. What went with a change of either is `Astray` in the record, and stays `unknown` |
| What if the bundle is put back? | An archive that has the frame supersedes the record, as any copy does, and the frame is `saved` again |
| Why not show `lost` with no record? | A store that the keeper has never heard may have the frame |

**Test.** `TestAFrameThatBothArchivesLackIsNotSaved`.

**Cost.** Once the loss is recorded, a pass goes on without those frames, where it used to wait.
