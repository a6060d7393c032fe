# Bug 3323: a buffer whose disk was full kept frames from its standby

**Who found it.** An independent test of the senders.

**How it showed.** With both sites out, the senders were held back for 16 to 30 s, although the standby had room.

**Cause.** The buffer tried to relay the frame, and waited for a site for as long as the sender allowed for room.

**Mend.** It declines a frame that finds the disk full, if the sender has another buffer and no store answers. Nor does such a frame's relay wait for as long as the sender allows.

**Test.** `TestABufferWithAFullDiskRelaysWhileAStoreAnswers`.

**Cost.** None. The first mend declined them even beside sound sites, which was [bug 3601](bug-3601-a-full-standby-does-not-relay.md).
