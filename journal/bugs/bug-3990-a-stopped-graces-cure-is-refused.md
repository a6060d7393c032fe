# Bug 3990: the printed cure for a stopped grace could be refused

**Who found it.** An independent test of the mend of [bug 3946](bug-3946-a-purge-ignored-the-scrub.md), which brought it in.

**How it showed.** Both sites had evicted a run. It was deleted, and its bundles were removed from both archives. `run delete --now` said to delete it again with `--skip-archive-check`, and that exited 6. With `--force` too, the run was purged.

**Cause.** The repeat is a new deletion, and frames that have vanished make the run unfinished.

**Mend.** The refusal now says that frames which are gone for good need `--force` too. A repeat could instead leave out the frames that the first deletion saw, but an admin should be told that they are lost.

**Test.** `TestAPurgeWaitsForBundlesThatAreLostInTheGrace` demands those words. The finder's script, which has the old cure written in, showed on the mended build that the two flags purge the run.
