# Bug 819: a relayed frame was forgotten just after its 201

**How it showed.** An independent tester found it. With the buffer's disk full, a frame that had just had its 201 got 404 at a keeper (12 of 40), and other bytes under its name got 201 (4 of 40).

**Cause.** A buffer keeps only the name of a frame that it has relayed, and did not give even that when a keeper asked. To judge a repeat it asks the keepers, and they asked only the stores that they already knew to have the frame.

**Fix.** The buffer's answer now says whether it has seen the name. A keeper that knows of no copy asks all of its site's stores before it tells a buffer that there is none.

**Test.** `TestARelayedFrameIsNotForgottenAfterItsAcknowledgement` in lab/sim. Both of its cases failed without the fix. The second sends the same bytes again and demands 200. With other bytes the 409 came as it should, but it stalls the prompt pass of a run that began on empty disks, so the simulation could not finish.

**Cost.** `Stated` has a new field. A buffer still keeps no checksum of a relayed frame. If no keeper answers it within a second, it takes other bytes under the name, as `docs/wire.md` says, and the catalog shows the conflict.

**An independent tester.** The script that first showed it passes.

**The rest.** With the keepers paused, other bytes under a relayed frame's name still got 201. A buffer now keeps the checksums of the last 131,072 frames that it has relayed, in memory.
`TestADeletionSparesOtherBytesUnderANameThatWasTakenThreeTimes` demands the 409, and failed first. That test had used this bug to take one name three times, and now restarts the buffer for each.
After a restart the checksums are gone, as they are for a buffer that has lost its disk, and [bug 103](bug-103-slow-clock-displaces-saved-bytes.md) says what readers then get.
We did not have the buffer ask the stores, since a repeat nearly always comes within seconds.
