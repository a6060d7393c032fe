# Bug 220: fsspec's cache served part of a frame

**How it showed.** An independent review let a `simplecache::` write fail on a quota. The next read gave 300,000 of 1,000,000 bytes, with no error.

**Cause.** `get_file` wrote straight to the cache's name, and the cache takes any file there for the copy.

**Fix.** It writes and syncs a file beside that one, and renames it. A pipe or a device is still written directly.

**Test.** `test_a_write_that_fails_leaves_nothing_in_the_cache`.

**Cost.** One fsync for each file, and the directory must be writable.

An independent review read fsspec's other ways into `get_file`, and found none that leaves a part under a frame's or an output's name.
