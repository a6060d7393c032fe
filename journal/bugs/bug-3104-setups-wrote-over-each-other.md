# Bug 3104: setups that ran at the same time wrote over each other (partly mended)

**Superseded:** see [the later entry](../one-process-for-each-setup.md).

**Who found it.** The mend of [bug 3245](bug-3245-a-setup-is-called-twice.md) admitted it.

**How it showed.** Two passes of a shared program began together, and each setup unpacked its calibration under one name. The first pass's output was made with the second's.

**Cause.** A setup's files are found by their times, which do not say whose they are.

**Mend.** Python's audit hook tells of each file that a setup empties, makes, renames or links, also through `tarfile`, `shutil` or numpy. If two setups that overlap have used one name, each runs again alone. Otherwise each keeps its own files' checksums, which before were dropped.

**Rejected.** To let setups take turns: one that hangs would stop every pass. To repeat every setup that overlapped another: that was bug 3245.

**Test.** The case `loading` of `test_a_setup_beside_another_pass_spoils_no_output` was expected to fail.

**Cost.** A hook cannot be removed, so such a program's tasks make one more Python call for each event that Python audits.

**Left.** Python does not hear what a tool or a C library writes, or who uses a connection. Go's setups are goroutines of one process, which not even a tracer can tell apart. The test's case `a tool` is expected to fail.
