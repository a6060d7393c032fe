# Bug 923: two kinds of shell line were misread for their build (open in part)

**Superseded:** see [the later entry](../what-a-build-covers.md).

An independent tester found it. The mend of bug 913 had brought it in.

**How it showed.** With `cat > >(./pack)`, a change to `pack` kept the build's ID. With `./reco --format root --log root.log`, the log was part of the build, so every output was thrown away.

**Cause.** The first script seemed to follow `>`, like a file that is written. In the second line, the word `root` was taken for an interpreter, and the log for its script.

**Fix.** `>(` is a word of its own. In a line, `root` and `node` are interpreters only where a command begins, since formats, directories and machines have those names too. As a plain argument, `root` is none after a long option. That mistake was older.

**Test.** More cases in `TestWhichFilesMakeABuild`. Five failed first, and two guard against counting too little.

**Cost.** In `[srun, --exclusive, root, macro]` and `sh -c 'nice root macro'`, the macro counts only if it is executable or named like a script, as `.C` and `.cxx` are.

**Left.** This is still no shell. Another interpreter's name as a value, as in `--language python --log log`, is misread in the same way, and so is `-f root` among plain arguments. For such a command, list the files in `build`. `TestTheCommandsThatAreStillMisread` is expected to fail.

**Later.** A log in `dir` that is taken for a script no longer costs every output, since each task gets [a copy of it](bug-942-tasks-shared-a-directory.md) after the first write
(`TestAProgramWhoseLogIsTakenForAScriptStillGivesOutputs`). With an absolute path the pass stalls as before, but the reason now names the file and the cure.
