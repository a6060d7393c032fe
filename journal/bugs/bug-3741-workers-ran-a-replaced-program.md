# Bug 3741: under a new authority, workers ran a program that had been replaced

**Who found it.** An independent test of the operator's tools.

**How it showed.** A program was changed with `cluster apply`, and later the authority was replaced. The next run's results came from the first program, and `wait`, `verify` and `status --check` exited 0.

**Cause.** A worker that could not verify the map's signature ran the programs of its own file, though it knew that they differed from the map's.

**Mend.** It then runs only those on which its file and the map agree. The other passes wait, and `status` says that the file must be applied again. The procedure now ends with that step.

**Tests.** `TestANewAuthorityDoesNotBringBackTheFirstFile`, and the last two steps of `TestAWorkerRunsOnlyWhatTheAuthorityHasSigned`. The tester's script now stops at its `wait`, since it does not apply the file.
