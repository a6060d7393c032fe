# Bug 3601: a standby whose disk was full no longer relayed a dead buffer's frames

**Who found it.** An independent test of the mend of [bug 3323](bug-3323-a-full-disk-holds-frames.md), before any release had it.

**How it showed.** Ten of each sender's 13 frames reached no site, though both sites were sound.

**Cause.** That mend declined every frame with `elsewhere=true` that found the disk full, and a standby is always asked so.

**Mend.** The buffer declines only while it hears no store. Otherwise it relays, as it used to.

**Test.** `TestABufferWithAFullDiskRelaysWhileAStoreAnswers`.

**Cost.** If the stores answer but take nothing, such a frame waits about ten seconds before it is declined.

A standby that was draining, or whose disk was out of service, still declined a dead buffer's new frames. That was [bug 3483](bug-3483-a-declining-standby-takes-no-new-frames.md).
