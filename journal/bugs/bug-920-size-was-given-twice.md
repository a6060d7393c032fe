# Bug 920: a block cache and a pickled file raised TypeError

An independent tester found it.

**How it showed.** Opening `blockcache::butterfly://…` failed, and so did unpickling an open file.

**Cause.** In both cases fsspec passes `size`, and the file passed its own as well.

**Fix.** The file takes the cluster's size in the place of one that it is given.

**Test.** `test_a_block_cache_and_a_pickle_open_a_file_again`, which failed first.

**Cost.** None.

**Later.** The block cache then gave wrong bytes, and is now refused: see [bug 926](bug-926-a-block-cache-gave-zeros.md). The test of a pickle is now `test_a_pickle_opens_a_file_again`.
