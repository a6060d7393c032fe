# Bug 3744: a keeper with an old file called all evicted frames destroyed

**Who found it.** An independent test of the operator's tools. The mend of bug 2501 had bred it.

**How it showed.** Archives had been added with `cluster apply`, and the authority was replaced. Every evicted frame was recorded as `destroyed`, and a pass over them completed with no results. Applying the unchanged file was refused.

**Cause.** The map's signature no longer counted, so keepers went by the safeguards of their own files, which had no archive. They took that for an archive that had been given up, and the map's address for a move.

**Mend.** An archive is given up only if the map lacks it, and never by settings that stand in for the map's. A keeper that has trusted no map lets a file keep either the map's address or its own.

**Test.** `TestOnlyTheMapGivesAnArchiveUp`. The tester's script, which also applies the file, passes.
