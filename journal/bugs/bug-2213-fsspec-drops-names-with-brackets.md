# Bug 2213: `fs.get` dropped names with brackets

**How it showed.** An independent test of the clients found it. It copied 6 of the 18 paths that `fs.glob` had given, with no warning.

**Cause.** Each path was expanded as a pattern, and one that matched nothing was passed over.

**Mend.** `glob`, on which every expansion rests, takes a path that names a file literally. Each entry of a list must match something.

**Test.** `test_a_files_name_is_no_pattern`.

**Cost.** One more request for a pattern that could be a task's file.
