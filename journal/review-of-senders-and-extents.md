# A review of senders and extents

A tester who had written none of it played all four senders, `send --follow` and plain HTTP against running clusters.

## What broke

| Bug | What was seen | Now |
|---|---|---|
| 1384, again | A run settled while a silent buffer had frames of a stream that it left out, or beyond a stream's extent | Mended: [the roll call](extents.md) is back, for both |
| 6240 | A stream said that it began at 500,000, none of its frames came, and the run ended at 3. The stream owed nothing, and `gaps` exited 0 | Mended: it owes its first frame |
| 6241 | `send --extent-from 500000` saved its frames as 0, 1 and 2, for good, and 500,000 were recorded as lost | Mended: `--first` follows `--extent-from` |
| 6242 | `where` called a number below an extent `unknown`, and said that it would get a loss record | Mended: it is `not_in_run` |
| 6243 | A Go readout that sent one frame at a time fell 22.8 s behind in 25 s, when each fsync of its buffer took 0.6 s. One quick upload at a standby made it forget that frames had piled up | Mended: the wait now shrinks only as the readout idles. It falls 3.0 s behind |

These follow from the pattern being the user's word, and the manual now says so:

- An interrupted `rsync --partial` gives half a file its final name, and that half was saved.
- Under `f-{frame}*`, a sidecar that came first was saved as the frame.
- With no `{frame}`, a sent file that is renamed to another matching name is sent again under a new number. A name that is used twice stops the command, also after a restart, until that file is renamed.

`Client.Send` in Go stayed with a buffer whose card ran at half the rate, and fell 38 s behind in 25 s. The manual now says to use a sender for a detector.
A stream whose extent begins above 0 keeps a `saved_prefix` of 0. That is right, since a lower frame may yet be offered.

## What held

- **Extents.** The four senders stated streams of 20, 12, 2 and 20 frames, two of them from 500,000, with the detector's token. Nothing was lost, and `gaps`, `wait`, the status, groups, spans, samples, bundles, `verify`, `export` and `get` were right.
  So were plain HTTP, an extent before the run's start, a repeated and a contradicting statement, an extent that would hide a gap, a stream that the run did not name, and a cut-off site.
- **A dead buffer** with unheard frames kept `wait`, `gaps`, `verify`, `get` and `run delete` from succeeding. Its frames were processed when it came back.
- **`--follow`** took whole files from a slow `rsync` beside sidecars, refused one that `cp` wrote in place, and kept its numbers through a kill.

Sharing was played with three real buffers, a network namespace each, and three frames of 300 kB a second. Each row is one play on busy cores. No frame was lost, and `verify` passed.

| The buffers | Sender, and its memory | The readout was held back by | Frames that each buffer took |
|---|---|---|---|
| Healthy | Each of the four | 0 s | All at the stream's own |
| Own card at 0.5 | C++, 5 s | 0 s | 15, 65, 6 |
| The same | Python, 2 s | 2.5 s | 11, 53, 5 |
| The same | Go, 5 s | 1.6 s | 8, 51, 6 |
| Own at 0.5, first standby at 0.1 | Python, 5 s | 0 s | 5, 2, 72 |
| Own at 0.3, first standby at 0.1 | The command | 0.4 s | 4, 2, 73 |
| All three cards at the stream's rate, so that none can feed two sites | C++, 14 s | 0 s, with no warning | 62, 50, 19 |
| Own fsync takes 0.8 s | Python, 5 s | 0 s | 6, 75, 0 |
| The same | The command | 1.0 s | 4, 74, 1 |
| Own fsync takes 3 s | C++, 5 s | 0 s | 7, 75, 0 |

Frames of 2 GB, a network filesystem, and copiers other than `rsync` and `cp` were not played.
