# Bug 815: `export` overwrote any Parquet file

**How it showed.** An independent tester found it. A physicist's own table was replaced without a word.

**The cause.** The four bytes that begin every Parquet file were taken for a manifest's mark.

**The fix.** `audit.IsManifest` goes by the first six columns, in either format, and only a regular file is replaced.

**The test.** `TestExportReplacesOnlyAManifest` failed before.

**The cost.** A manifest that is damaged must be removed by hand.

**An independent tester** played the script that had shown this on a real cluster after the mend, and it held.
