# Bug 6520: a disk under a quota failed every repeat of a large frame

**Mended.** The test is `buffer.TestTheRepeatOfAFailedUploadKeepsItsHeadWhileMemoryIsShort`.

**The problem.** Beyond 256 MiB of uploads, a buffer [does not keep one with `until=copied` in memory](../a-frames-bytes.md). If the disk fails under it, the sender gets 500 and repeats it.
That took it on trust that the buffer then knows of the fault, and relays the repeat from its first byte. A quota does not show in the filesystem's free room, so each repeat began on the disk, and failed again.

**How it was seen.** A tester ran a real buffer under a seccomp filter that gave `EDQUOT` for writes and allocations of 40 MiB and beyond, since the kernel at hand had no quotas. `butterfly send` sent one frame of 270 MiB.

| Build | Answers of 500 | The frame |
|---|---|---|
| 16261beb, which kept every upload | 0 | saved, in 1.4 s |
| With the bound | 32 | **lost** as `buffer_failed`, when the sender gave up after 31 s |
| With the bound, and the same frame without `until=copied` | 0 | saved |
| With the mend | 1 | saved, in 1.2 s |

**The mend.** Every 500 leaves a `buffer_failed` record in the buffer's memory. An upload whose frame has one is always kept. So the bound costs a frame at most one 500 at each buffer, whatever ails the disk.

**What was not chosen.**
- To drop the bound would be simpler, but a buffer's memory would then follow the number of slow uploads.
- To keep uploads only while the disk remembers a refusal would cover quotas, and no other fault that comes back with each attempt.

A frame over 1,000 MiB is still never kept, as before.
