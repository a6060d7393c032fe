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

## What the sandbox hides, and what remains

This is the detail behind [docs/security.md](../docs/security.md).

A worker starts every program, resident or not, in a sandbox. That needs no root. The sandbox hides the whole `secrets` directory, a job's credential, under Slurm the scripts of the machine's other jobs, the token files that
WLCG discovery would find, and systemd's `$CREDENTIALS_DIRECTORY`. The program does not get the variables `BEARER_TOKEN`, `BEARER_TOKEN_FILE`, `BUTTERFLY_CONNECT` and `CREDENTIALS_DIRECTORY`,
any descriptor that the worker has opened or inherited, or its controlling terminal. When it starts, the worker tries each kind in this table, and logs a warning unless the first works.

A namespace would keep a privately mounted filesystem alive after it is unmounted. So while another node's data directory on the worker's machine is on such a mount, programs get `landlock`, if the kernel has it.
Under systemd all mounts are shared, and this does not arise.

`programs.NAME.unconfined: true` runs one program outside the sandbox, where it can read the files and the worker's memory.
`butterfly up` and `demo` set it by themselves on a machine that has no sandbox, such as a Mac.

- The program can write whatever that user can. If that includes the worker's binary, the cluster file, a directory above the secrets, a shell's start-up file or a crontab, it can arrange to get the key later. Let root own those.
  Under `landlock` the same goes for a secret that is a single file in a directory that the user can write, such as a token in `/tmp`.
- It can ask a service to act for it outside the sandbox: `sbatch`, `ssh`, `systemd-run --user`, `tmux`, a Docker socket.
- A token file is hidden as it is when the program starts. Under `namespaces`, a running program can read one that is created or renewed by renaming afterwards. So keep no tokens under the worker's account.
- It can read what a symbolic link inside `secrets` points to, so keep the files themselves there.
- It can read a copy of the key that lies elsewhere, or the same directory through a second mount. Under `butterfly up`, that includes the token in `cluster.json`, and the stores' data.
- Under `namespaces` it sees only its own part of its worker's scratch, and the passes' files. It can change other tasks' files under `landlock`, and those of another worker that runs as the same user on that machine.
