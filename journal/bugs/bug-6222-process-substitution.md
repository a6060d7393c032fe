# Bug 6222: a shell can still hide a failure of which the program is never told

**Ended:** see [the last wrong outputs](../the-last-wrong-outputs.md).

**How it showed.** With a `reco` that prints half its output and exits 3, `butterfly try` exited 0 for `script: paste <(./reco) <(./reco)` with a line after it, for `done < <(./reco)`, and for `tee >(./reco)`.
The same line fails on some runs: the worker sees the status only if bash has not reaped the process first. `TestAFailedProcessSubstitutionFailsItsTask` shows it.
A Python program that ran `sh -c './reco | gzip >x'` and captured its output was `ok` too. It is told only `gzip`'s status.

**Cause.** The watch counts a stage only if its pipe has been a process's standard input, and passes over a shell that has `pipefail` and a pipeline whose output is read back.

**Why it is no limit.** The watch sees these exits, so it could refuse them. That would also fail setup scripts which ask questions in these ways, and which their users cannot edit.
Bash keeps a substitution's pipe at descriptor 63 or just below, by which one could be recognised. That was not built. [The manual](../../docs/programs.md#when-a-task-has-succeeded) lists the forms to avoid.
