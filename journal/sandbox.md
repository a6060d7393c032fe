# The program's sandbox

**Problem.** The processing program ran as the worker's user, and so could read the worker's key. A shell script that tries thirteen ways to a secret
([the test](../internal/worker/sandbox/sandbox_linux_test.go)) got there by twelve with no sandbox, once inherited descriptors were closed. In a real cluster it read the key and the worker's environment.

Linux has two means that need no root. Both were built, and both are kept.

| | User and mount namespace | Landlock |
|---|---|---|
| Says | what to hide | what to allow |
| Ways in that are left, of thirteen, as root and as `nobody` | none | none |
| Start of `true`, which takes 2 to 3 ms without | 16 ms | 15 ms |
| The same from a worker with a heap of 500 MiB | 53 ms | 16 ms |
| Often forbidden | in containers, and by some distributions | on kernels before 5.19 |

The times are `BenchmarkStart`'s, on 32 cores with a load average near 90. Most of the 13 ms is the start of the Go binary as a launcher. The rest, with a large heap, is a true `fork`: Go does not use `vfork`
for a new user namespace. It is half a percent of 10 s of work, and resident programs pay it once.

Landlock is cheaper, and yet it is only the fallback. To forbid one directory it has to allow every neighbour of every directory above it, so a file that is created in one of those later cannot be read.
With the secrets somewhere under `/tmp`, as in every trial on a laptop, a program could not read its own temporary file. It also forbids mounting, which container runtimes need.
We call its three system calls directly. The go-landlock library was not tried: its main work is to restrict all threads, and a launcher that is about to `exec` has no need of that.

Reasoned about and not built: one long-lived launcher in the namespace, which saves the 13 ms but needs a protocol for descriptors and exit statuses; and `chroot` into a prepared namespace, which needs no launcher
but forbids the program namespaces of its own.

**Wrong guesses.**

- We expected the launcher, as an `init` function with few imports, to run before the slow initialisation of etcd and protobuf. `GODEBUG=inittrace=1` showed it running after them, at 10 ms.
- We expected Landlock alone to close `/proc/PID`. As root, the test still read the worker's `environ`. It stopped once the launcher dropped `CAP_SYS_ADMIN` and `CAP_PERFMON`.

**A side effect**, found by reading. A mount namespace holds a copy of every mount. Where mounts are private, a filesystem that is unmounted outside lives on until the program ends. The drill and the verification
cut a disk's power by unmounting and mounting it, so they now make their mounts shared, as systemd does on a real machine.
Somebody else's test, or an operator in a container, would not. So before each start the worker now reads its mounts, and uses Landlock while a node's data is on a private one
(`TestAProgramDoesNotKeepADataDiskMounted`, which fails without that). Dropping those mounts from the namespace was only reasoned about: a user namespace locks the mounts that it inherits, so it takes root.

**The start's cost stands.** We moved the launcher to a package with fewer imports, which Go then initialised before `path/filepath` and most of what waits for it, some 4 ms sooner.
`BenchmarkStart` could not tell the difference on a machine with a load of 130 (16.3 ms before, 16.9 after), so that was not kept.
