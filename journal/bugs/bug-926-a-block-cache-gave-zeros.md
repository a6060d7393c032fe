# Bug 926: fsspec's block cache gave zeros for a frame's bytes

An independent tester found it. The mend of bug 920 had opened the way to it.

**How it showed.** A read through `blockcache::butterfly://` failed in an outage. Repeated later, it gave zeros and no error. With no fault, a frame whose size is a multiple of the block's was read from its second block on, and when it was opened again its first block was zeros.

**Cause.** fsspec 2026.9.0 counts blocks as cached before it fetches them. It also counts one beyond the end, and calls a file whole by the count.

**Fix.** The block cache is refused before it makes its sparse file, with an error that points to `simplecache`. So is `cache_type="mmap"`, which is the same code.
Correcting fsspec's set of blocks after each read cured both cases. But it leans on fsspec's insides, and a second reader of that set could still see a block that is on its way.

**Test.** `test_a_cache_that_could_give_zeros_is_refused`, which failed first.

**Cost.** A cache on disk has to hold whole files. `cache_type="mmap"` used to be accepted.
