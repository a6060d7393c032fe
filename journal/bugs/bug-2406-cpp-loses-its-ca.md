# Bug 2406: the C++ sender lost its CA after a change of directory

**How it showed.** An independent test of the clients found it. After its buffer's restart, no new connection worked.

**Cause.** libcurl reads `ca_file` for each connection, and the path was relative.

**Mend.** `Options::load` and the Sender make it absolute, and `load` does so for the connection file too.

**Test.** `test_cpp_keeps_its_ca_in_another_directory`.

**Cost.** None.
