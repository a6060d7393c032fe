# Bug 3044: frames that had gone through a failover came back after a purge (mended)

**Who found it.** An independent test of repair and upkeep.

**How it showed.** A sender gave five frames to a standby after its buffer had lost them. The run was later deleted while a store was down for a moment. After the purge they were late frames, and an alarm blamed a sender.

**The cause.** The same bytes had one origin at each site. A deletion names copies by their origins, and had seen only one.

**The mend.** Before a purge, the keeper asks the stores again. Where one has a hidden frame under another origin, it compares the checksums, and names that copy too if they are the same.
Naming every origin was rejected, since other bytes would go too ([bug 115](bug-115-deletion-takes-unseen-bytes.md)).

**The test** is `TestOnlyTheSameBytesUnderAnotherOriginAreTwins`, which has the rule. The tester's script shows the whole.

**The cost.** One more question to each store for a purge.

**What was left** is [bug 3167](bug-3167-a-twin-away-until-the-purge.md).
