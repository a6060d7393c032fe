# Bug 3511: a copy was listed in another order (partly mended)

**Bug 3511 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of [the program's view](../the-programs-view.md).

**How it showed.** Without an overlay, `glob.glob(...)[0]` gave another file in each task, and later another than by hand.

**Cause.** A directory's names were made in the order of a Go map, and a tmpfs lists them by their age. Once they were sorted, the order was still the scratch disk's own.

**Mend.** The tracer answers a process that lists a copy. It gives the names in the order in which the source gave them, and then those that the process has made.
The call itself becomes a seek, so the position stays with the open directory, also across `fork`, `seekdir` and a rename. A position is an index into a list that only grows, so `rm -r` skips nothing.

| Only reasoned about | What stands against it |
|---|---|
| Make the names in the source's order | ext4 lists by a hash with a seed for each filesystem, and tmpfs has changed its direction between versions of Linux |
| Sort each answer of the kernel's | A long directory takes several answers, and `seekdir` would go wrong |
| A snapshot for each listing | Nothing says when a listing has been given up |

**Tests.** `TestACopyIsListedInItsSourcesOrder` and `TestAResidentProgramListsACopyAsItsSourceChanges` fail without the mend.

**Cost.** In a process that has a copy, each call that lists any directory stops, and each listed entry of a copy costs an `lstat`. That was not timed.

**Left.** A program that cannot be watched has the scratch disk's order, and `TestEveryCopyIsListedInItsSourcesOrder` is expected to fail. So has any program on ARM, where we could not try how a call is exchanged.
