# Bug 2502: a sandboxed program read other workers' keys from Slurm (3402 is open)

**Bug 3402 has ended:** see [declared directories](../declared-directories.md).

**Who found it.** An independent test of the limits that the documents admit.

**How it showed.** A program ran `scontrol write batch_script`, and read the private keys of 2 of 2 jobs, one of them still queued.

**Cause.** A job's credential is in its script. The sandbox hid Slurm's spool, but Slurm also gives a script to whoever proves to be its account, and any process got that proof from MUNGE's socket.

**Mend.** A worker whose credential is in a Slurm script hides that socket too: the usual one, any that `slurm.conf` names, and those of Slurm's own `sackd`. No program inherits `SLURM_JWT`.

**Rejected.** A ticket for one use in place of the key: a program could use the ticket of a job that is still queued. A key on a shared filesystem: many sites have none, and the account could read it from any other job.
To ask `scontrol show config` for the socket: a worker's start would then wait for Slurm's controller.

**Test.** `TestAJobsProgramCannotProveItsAccountToSlurm`. The finder's script runs a real Slurm with MUNGE. `sackd` was not tried.

**Cost.** A sandboxed program of such a job can no longer run `srun` or `sbatch`, either of which would have led out of the sandbox.

**Left: bug 3402.** Landlock can forbid a connection only from its version 9 on. With an older one and no user namespaces, the socket stays open. `TestAnOldLandlockHidesSlurmsSocket` hides Landlock's version from the launcher, and is expected to fail.
A filter cannot read a socket's path, and to forbid all local sockets would break Python's `multiprocessing`. The tracer can read it, but a program can have the watch given up.
