# Bug 3972: a task whose directory is renamed under it reads nothing, or two versions (open)

**Who found it.** An independent test of the program's view.

**How it shows.** A program with a copy works in `calib/tpc`, while somebody renames `calib` and puts another in its place. By hand it stays in the old one. Under a worker it reads from both, or finds nothing, and is `ok`.
In a huge `dir` of another user's, a plain rename does so too, which the last release got right. `TestAProcessStaysInADirectoryThatIsRenamed` is expected to fail.

**Cause.** A relative path is resolved from the working directory's name, and the copy follows what has that name now.

**No mend was tried.** The worker could void a task whose directory has another inode at its source. A program that makes the rename itself would then never get a result, so that needs care.
