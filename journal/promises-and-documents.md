# The documents, held against the promises

**The problem.** An independent review of 0.1.0 listed 31 places where the documents promised less than before (Y), 22 where they contradicted each other (Z), and 17 limits that had entered them after a failing run (K7).

**The rule.** A promise goes back into the documents, and any gap is listed as a bug. It stays narrowed only if the owner allowed that, or if it stands against another requirement and what it protects is kept.
A reader who wrote none of the mends held each row against the documents and the code. Outcomes come from reading, unless a play is named.

## Promises that had shrunk

| | What had shrunk | Outcome |
|---|---|---|
| Y1 | 12 GB/s has not passed | The promise stands. The README's limits say that the one play failed. No play on one machine can show it, so it has no number |
| Y2 | An evicted frame is `saved` on an archive's word | The promises now say that a checked bundle is its site's copy. Bundles are read back, and a frame that both archives lack is no longer `saved`. Bug 3123 is left. Frames that the other site lacks go only above 95%, and were in one location already |
| Y3 | `retention` did not guard a deletion | Mended |
| Y4 | An unsettled run is archived | Kept. Only a settled run's bundles are served, a bundle names what it leaves out, and a restore refuses without those frames |
| Y5 | A held frame may have only a parity | Allowed. The minutes of exposure are bug 3145, which parity.md now calls a bug. Eviction spares what a parity needs |
| Y6 | A name can get two contents | Allowed |
| Y7 | A dead standby holds things up | Mended with three buffers or more. The rest is bugs 1364 and 1366 |
| Y8 | Needless refusals | Promise 6 stands. Bug 1639 is mended, and the README lists what is left |
| Y9 | A pipeline's stage dies unnoticed | A killed stage fails its task. One that exits with an error is bug 869 |
| Y10 | An untraced program | Listed as bugs 1080, 3403 and 3405 |
| Y11 | Eight bugs had become limits | Each has a row among the known issues, and a case. Bugs 802 and 913 had left the limits. So now have 401 and 513, whose arguments do not cover every mend |
| Y12 | Only the prompt result had a deadline | **Restored** for every pass, with what capacity means. The gaps are bug 1758 and the new [bug 4081](bugs/bug-4081-a-wide-pass-waits-for-the-live-run.md) |
| Y13, Y16 | An upgrade needs a stop. An archive's credential must write | Allowed |
| Y14 | The detector had to hold a frame for 30 s | **Restored** to 4 s, with `?wait=4s`. Bugs 301 and 304 are mended at that wait |
| Y15 | A buffer's bounds | Refusing beyond 4,096 uploads is now part of bug 952's row. Its count of frames is part of being full. A frame over 1,000 MiB is beyond the default `max_frame`, and is never acknowledged falsely |
| Y17 | A recursive copy failed after a redo | Mended: bug 2601 |
| Y18 | Exceptions to "saved is not withdrawn" | The promise stands, with no lag at all in place of 3 s. The exceptions are now called a bug, 705 |
| Y19 | Stores need not deny a frame | Allowed |
| Y20 | A stream that a run left out may stop early | Kept. The run's opener said that it is not expected, and its numbers are listed as `not_in_run`. Frames that are lost in silence are bug 3163 |
| Y21 | The other site's outputs are not redone during a cut | Kept. It needs that site to be alive in the ledger, so its own keepers redo what it loses. A partition may delay results, and to redo them all was bug 868 |
| Y22 | A physicist's stalled pass warns nobody on shift | Kept. Every stalled pass still says so, with its reason |
| Y23 | A sender may forget a frame that only a buffer has | Kept, for an outage of both sites only. To keep such frames would block the detector after 14 s, where the buffers last 90. If one is lost, the flush fails and names it |
| Y24 | Other jobs' credentials | Mended, but for bug 3402 |
| Y25 | A saved frame's size is never null in a manifest | **Put back.** The code still does it, in `audit/manifest.go` |
| Y26 | Long transfers, and the notes of `send` | **Put back.** See `adviseOnRun` |
| Y27 | `Content-Range` gets 400. `durable` names the checksum | **Put back.** See `buffer/put.go` and `courier.hpp` |
| Y28 | How conflicts are found, listed and served | **Put back.** See `auditEvery`, `locate/conflict.go` and `TestAConflictOutlastsItsCopies` |
| Y29 | Other bytes under a deleted name are late frames | **Put back.** See `TestADeletionSparesOtherBytesUnderANameThatItSaw` |
| Y30 | A changed build is noticed within a second | **Put back.** See `lookEvery` in the worker |
| Y31 | Passes with no owner were open to all | Mended: they are for admins |

## Contradictions

| | About | Outcome |
|---|---|---|
| Z1 | Which archives guard a deletion | Mended: all do |
| Z2, Z21 | `saved`, "up to date" and "both sites have everything", after an eviction | The three pages now name the archive |
| Z3, Z4 | The fault model's rules and its own limits | It now says that each limit breaks a rule, and is among the known issues |
| Z5 | "Three reasons and no other" | They now define a lack of capacity. Every other delay is a limit or a bug |
| Z6 | A failed background process | programs.md now says that a shell hides an early failure |
| Z7 | Output files are all or none | The promise stands, and outputs.md names the gap, which is bug 1755 |
| Z8 | How long a sender keeps a frame | python.md has the exception of Y23. The changelog of 0.1.0 stays as it was released |
| Z9 | A wait of 30 s, and memory for 14 s | readout.md now says what happens, and what to set |
| Z10 | "Restarting is always safe" | The runbook names its exceptions |
| Z11 | What *whole* means | passes.md now counts a doubt |
| Z12 | Whether a purge removes results | It keeps them. The help and operations.md now agree |
| Z13 | Repeating `revoke` | commands.md names the exception |
| Z14 | Exit codes 8 and 9 | The main help already sends the reader to each command's own |
| Z15 | Which stalled passes warn | Both pages now say which |
| Z16 | Two bugs numbered 706 | The other is 2502, with 3402 left |
| Z17 | A shared Go task outlasts its `timeout` | programs.md now says so. It is bug 875 |
| Z18 | Whether a failure waits for half the deadline, or for ever | passes.md now tells a program that fails everywhere from one that fails on new frames |
| Z19 | The help of `cluster apply` | It now has archives, and the keys that need a restart |
| Z20 | The buffer's unit knew no standbys | Its comment is rewritten |
| Z22 | Which `pass` commands take ranges | All but `switch-build`, as physicists.md now says |

## Limits that followed a failing run

| | The limit | Outcome |
|---|---|---|
| K7.1 | The detector must wait 8 s, and then 30 | See Y14 |
| K7.2 | Send with a long `?wait` | Gone, with bug 1639 |
| K7.3, K7.13, K7.15 | Size the disks, leave slack, bound the connections | The advice stays. The gaps are listed as bugs, from 952, 971 and 1637 to 3061 and 3063 |
| K7.4, K7.5 | Bugs that became limits | All are known issues with a case. Only 114, 207 and 703 remain limits, and [a second reader](proofs-read-again.md) agreed with those |
| K7.6 | Archived outputs were not checked again | Mended: the scrub covers them |
| K7.7 | Wait for background jobs, and avoid `--file` and long names | Only the first is left, as bug 1755 |
| K7.8 | A hot buffer of 12 s refuses frames behind two short links | Gone from links.md. Six simulated seeds of `story=sags,skew=1,buffer=12,machine=3.5,outage=120,after=30` refused none of 2,040 frames each. The first play's exact settings are not on record |
| K7.9 | The testbed was too slow | See Y1. The pages say what was not shown |
| K7.10 | The independent check had failed on an overloaded machine | Its page now says that today's build has not been through all of it. Bug 1758 is listed, with a case |
| K7.11 | A rule for proxies | The gap is bug 2614 |
| K7.12 | Bug 1080 | Listed |
| K7.14 | A parity group stays exposed | See Y5 |
| K7.16 | A recursive copy fails after a redo | See Y17 |
| K7.17 | Twice the `capacity`, and a log that is cut | Kept. Both came with mends, and break no promise |
