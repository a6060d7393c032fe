# Bug 2006: `run list` called a part of a run archived

**Found by** an independent test of the archive.

**How it showed.** Both archives filled after one stream of eight. The run was listed as `settled, archived` with 5 of 40 frames there, and was deleted on the strength of that.

**The cause.** One frame at a site was enough for the word.

**The mend.** `archived` and `evicted` need a settled run and all its frames. Otherwise the site's count is printed. An archive that has been given up counts for nothing, and neither word is said of a purged run, whose length is no longer known.

**The test.** `TestOnlyAWholeRunIsCalledArchived`.

**The cost.** The column can be longer.
