# The first release

**The problem.** A stranger had to build from a checkout and copy files by hand. `cmake --install` installed nothing. The README's
"Try it yourself" failed when it was pasted as one block, since it did not wait for the cluster. The last block of python.md named a
program that only the tests' cluster had, so its test passed while a reader's attempt failed.

**What we built.** `scripts/release` makes four files and their checksums. python/tests/test_release.py commits the working tree to a
new repository, builds a release from a clone of that, and uses each file away from the source. It runs python.md against the
installed package's plain `butterfly up`, and the README's block as it stands. It took 168 s on a busy machine, half of it compiling.

| Choice | Why |
|---|---|
| `dpkg-deb`, and not debhelper, nfpm or GoReleaser | The package has two binaries and six unit files. The others add a dependency and a file of settings |
| One architecture, the builder's | The C++ library cannot be cross-built without a toolchain, and nothing here could test another binary |
| The package starts and restarts no node | An upgrade has an order, and a restart of every store at once is an outage |
| The sysctl file is only an example in the package | It suits buffers and stores alone, and it raised retransmissions on the testbed |
| The version is in pyproject.toml, CMakeLists.txt and CHANGELOG.md | Each tool must find it when it is given only its own directory. The test demands that the three agree |

etcd went from 3.7.4 to 3.7.5, and bbolt from 1.5.0 to 1.5.1.

**Not tried.** The units have never been started by a real systemd. The package is installed by `dpkg --root` into an empty directory.

**The last drills.** By mistake, big-frames.yaml was played on one disk with four other drills and the fuzzers or benchmarks. It lost 19 of 270 frames, and bad-disks.yaml 12 of 3,000, with late results.
Alone, as it asks to be played, big-frames.yaml passed. bad-disks.yaml was not played to its end again, so a fault in the mends of bugs 1634 to 1638 is not ruled out. It had passed before those.
