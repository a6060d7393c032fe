# Bug 2124: one pass's setup replaced another's calibration

**How it showed.** An independent test of programs found it. With calibrations A, B and A, unpacked under one name, all 40 outputs of the third pass were made with B.

**Cause.** A process keeps eight setups' values, and all have one working directory.

**Mend.** Python and Go note a checksum of each scratch file that a setup has written. Once another setup has run, they check those before and after a task. If one differs, the setup runs again, or the task fails. At first a setup that wrote files while another ran was repeated alone, which caused [bug 3245](bug-3245-a-setup-is-called-twice.md). Open logs are left out.

Three other ways were reasoned about, and not built. A directory for each setup must show the program's `dir`, which a library can only imitate with links, and Go's tasks have one working directory between them. Moving each setup's files aside would also move what libraries keep for the whole process. A process for each setup would restart slow programs whenever passes take turns.

**Test.** `TestATaskHasTheFilesOfItsOwnSetup`, and `test_a_task_has_the_files_of_its_own_setup` with the two after it in python/tests/test_serve.py.

**Cost.** A setup takes 20 ms more, and reads what it has written. Setups that use one name are repeated as their passes take turns.
