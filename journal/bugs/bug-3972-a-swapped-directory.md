# Bug 3972: a task whose directory was renamed under it read nothing, or two versions (partly mended)

**Bug 3972 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of the program's view.

**How it showed.** A program with a copy worked in `calib/tpc`, while somebody renamed `calib` and put another in its place. By hand it stays in the old one. Under a worker it read from both, or found nothing, and was `ok`.

**Cause.** A relative path is resolved from the working directory's name, and the view follows what has that name now.

**Mend.** If the directory from which a path leads has another inode than when it was last looked up, the task is repeated. The tester's two swaps now give the new version whole, and the two plain renames give no output.

**Test.** `TestATaskIsRepeatedIfItsDirectoryIsSwapped`. Without the mend, the tester's script gave a mix.

**Cost.** One `lstat` for each relative path in a copy.

**Left.** A process that first looks the directory up by its path, as by `$PWD`, renews that inode unnoticed. `TestEverySwapOfADirectoryIsNoticed` is expected to fail.
