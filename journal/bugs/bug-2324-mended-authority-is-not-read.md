# Bug 2324: a mended `ca` file was not read

**Found by** an independent test of the archive.

**How it showed.** Archiving stayed stuck for 60 s after the right authority was put in place.

**The cause.** The file was read only when the settings changed.

**The mend.** It is read for each try, and the archive is opened again if it differs.

**The test.** `TestAMendedAuthorityIsRead`.

**The cost.** One small read for each try.
