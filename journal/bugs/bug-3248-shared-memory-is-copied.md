# Bug 3248: shared memory was copied for every task

**How it showed.** An independent test of the mends found it. With a `RawArray` of 100 MB, each task first wrote 200 MB.

**Cause.** The mend of 2120 took every nameless file for scratch.

**Mend.** One that is mapped is only opened anew.

**Test.** `test_shared_memory_is_not_copied_for_a_task`.

**Cost.** A task that has such a file reads its process's map.
