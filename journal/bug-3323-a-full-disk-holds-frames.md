# Bug 3323: a buffer whose disk was full kept frames from its standby

**Who found it.** An independent test of the senders.

**How it showed.** With both sites out, the senders were held back for 16 to 30 s, although the standby had room.

**Cause.** The buffer tried to relay the frame, and waited for a site for as long as the sender allowed for room.

**Mend.** It declines a frame that finds the disk full, if the sender has another buffer, as it does when the disk is out of service.

**Test.** `TestABufferRelaysOnlyAFrameThatHasNowhereElseToGo`.

**Cost.** Such frames go to the standby even while the sites could take them directly.
