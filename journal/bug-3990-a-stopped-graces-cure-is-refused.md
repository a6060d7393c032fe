# Bug 3990: the printed cure for a stopped grace can be refused (open)

**Who found it.** An independent test of the mend of [bug 3946](bug-3946-a-purge-ignored-the-scrub.md), which brought it in.

**How it showed.** Both sites had evicted a run. It was deleted, and its bundles were removed from both archives. `run delete --now` said to delete it again with `--skip-archive-check`, and that exited 6. With `--force` too, the run was purged.

**Cause.** The repeat is a new deletion, and frames that have vanished make the run unfinished.

**Not tried.** The refusal in `endGrace` could name `--force`, or a repeat could leave out the frames that the first deletion saw.

**Test.** `archive/cure_for_a_stopped_grace_is_refused.py` is expected to fail.
