# Bug 873: Python's listings said nothing of results that were still to come

**How it showed.** An independent tester found it. While a group had no result yet, `glob` of its outputs gave nothing and no `GapWarning`, and `ls` said that there was no such directory.
`Client.manifest` gave no warning for an open run or an unfinished pass.

**The cause.** A pass's directory for a stream existed if it had a result, or if the run had a raw stream of that name. A group is neither. The manifest never asked whether more was to come.

**The fix.** The directories are the pass's groups, or those of the nearest pass up its chain that has any. So a raw stream's name is no longer an empty directory of a pass with groups.
The manifest warns while its run has not ended or a pass is not complete, and `butterfly export` has a note for each such pass.

**The test.** `test_what_is_still_to_come_is_not_left_out_unsaid`.

**The cost.** The manifest of a run with a cancelled pass always warns, since that pass is never complete.
