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
A frame that an archive lacks gets no such record, since a mistyped address or a mislaid tape looks the same.

**Fix.** The catalog's summary has one set, `Vanished`, and the commands' words follow from it. The state in JSON stays `saved`, and the run counts them as `vanished`.
`gaps` now words each saved frame by the reason for which it is missing, which also covers one whose stores are all silent.

**Test.** `TestNoCommandCallsFramesSafeThatBothArchivesHaveLost` also puts the bundle back, and reads the frames.
