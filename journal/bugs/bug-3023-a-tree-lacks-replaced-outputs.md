# Bug 3023: a recursive copy silently lacked replaced outputs

**Who found it.** An independent test of the reading clients.

**How it showed.** After outputs were lost and made again with other bytes, `gfal-copy` of the pass exited 0 with 20 of 50.

**Cause.** The tree left out lost outputs, and added back only those whose replacements differed in the log alone. It left out failures that a redo had cured in the same way.

**Mend.** The tree now goes by the keeper's verdict on each task that has been done twice (`httpapi/replacements.go`). Where task N is replaced, it lists `N.REDO`, which leads to the redo's output, and likewise for its files.
A lost output that has no replacement yet makes the listing fail, unless its frame is lost too. fsspec lists the same names.

| Option | Verdict |
|---|---|
| Leave the output out, since the redo's directory has it | A copy of the pass is short, and exits 0 |
| Fail the listing | A run could never be copied again |
| Serve the replacement as `N` | One path would give two contents. A cache would keep the old one, a reader of ranges could mix them, and the bytes would not match the result's checksum |
| List it as `N.REDO` | Chosen. Each task has one file, and no path changes its bytes |

**Test.** `TestDestroyedOutputsAreMadeAgainUnasked` and `TestARecursiveCopyIsWholeOrFails` in lab/e2e, and python/tests/test_replaced_copies.py.

**Cost.** A listing judges every task that has a second result. A script that takes each name for a number must cut it at the dot.
