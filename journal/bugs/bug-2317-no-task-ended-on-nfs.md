# Bug 2317: with scratch on NFS, no task with files ended

**How it showed.** An independent test of other filesystems found it, on an emulated NFSv4. A task that wrote an output file had no result after 60 s.

**Cause.** The worker asks for a lease to learn whether a file is still being written, and waited for as long as that was refused. NFS refuses every lease for which it holds no delegation. A pass's file hung a worker that runs as root in the same way.

**Mend.** A worker tries a lease on a file of its own as it starts. If that fails, or scratch is on NFS or SMB, where one success proves nothing, it looks at the descriptors of the task's processes.

**Test.** `TestTasksEndOnAScratchWithoutLeases`, which hung first. No real NFS was tried.

**Cost.** None on other filesystems.
