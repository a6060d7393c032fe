"""A program cannot read its worker's secrets (S7, S9).
Two workers are submitted by deploy/slurm/submit to a Slurm of one node, which this script
starts, and whose jobs run under an ordinary account.
The sandboxed program asks that Slurm for the jobs' scripts, and counts the private keys
in them. With `control` it looks only in Slurm's spool.
It needs root, unshare, munge and Slurm."""

import os
import pwd
import shutil
import socket
import subprocess
import sys
import time

from admitted.kit import CORBEL, Small
from cluster import binary, need
from everyday.common import CONTROL, play, run, tools
from promises.rig import own_network, soon

ASK = "for job in $(squeue --noheader --format=%i); do scontrol write batch_script $job -; done"
LOOK = 'cat "${SLURM_CONF%/*}"/spool/job*/slurm_script'
CONFIG = """ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={dir}/munge
StateSaveLocation={dir}/state
SlurmdSpoolDir={dir}/spool
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
MpiDefault=none
ReturnToService=2
MessageTimeout=60
SlurmdParameters=config_overrides
NodeName=batch NodeAddr=127.0.0.1 CPUs=8
PartitionName=scavenger Nodes=batch Default=YES
"""


def case():
    own_network()
    tools("munged", "slurmctld", "slurmd", "sbatch")
    run("ip", "address", "add", "192.0.2.1/32", "dev", "lo", show=0)  # without an address beyond loopback's, Slurm resolves no name
    c = Small(
        {"command": ["sh", "-c", f"({LOOK if CONTROL else ASK}) | grep -c 'BEGIN.*PRIVATE KEY'; true"]}, workers=0, buffers=1, streams=1
    )
    account, daemons = pwd.getpwnam("nobody"), []
    line = c.add(CORBEL, "worker", 0, slots=1, max_slots=2)["line"]
    del line["dir"], c.nodes[-1]
    with c:
        slurm, jobs = c.dir / "slurm", c.dir / "jobs"
        for folder in (slurm, jobs, jobs / "tmp", jobs / "empty", c.dir / "bin"):
            folder.mkdir()
            folder.chmod(0o755 if folder in (slurm, c.dir / "bin") else 0o777)
        c.dir.chmod(0o755)
        shutil.copy(binary(), c.dir / "bin/butterfly")
        shutil.copytree("deploy/slurm", jobs / "deploy")
        shutil.copy(c.dir / "c/cluster.yaml", jobs)
        shutil.copytree(c.dir / "c/secrets/nodes" / line["name"], jobs / "secrets/nodes" / line["name"])
        run("chown", "-R", "nobody", jobs, show=0)
        (slurm / "slurm.conf").write_text(CONFIG.format(dir=slurm, host=socket.gethostname().partition(".")[0]))
        (slurm / "munge.key").write_bytes(os.urandom(128))
        (slurm / "munge.key").chmod(0o600)
        env = {
            "SLURM_CONF": f"{slurm}/slurm.conf",
            "PATH": f"{c.dir}/bin:/usr/bin:/bin:/usr/sbin",
            "BUTTERFLY_CLUSTER": f"{jobs}/cluster.yaml",
            "TMPDIR": f"{jobs}/tmp",
            "GOMAXPROCS": "4",
        }
        user = {"env": env, "cwd": jobs / "empty", "user": account.pw_uid, "group": account.pw_gid, "extra_groups": []}
        try:
            for argv in (
                [
                    "munged",
                    "--foreground",
                    "--force",
                    *(
                        f"--{k}={slurm}/munge{v}"
                        for k, v in {"socket": "", "key-file": ".key", "pid-file": ".pid", "seed-file": ".seed"}.items()
                    ),
                ],
                ["slurmctld", "-D"],
                ["slurmd", "-D", "-N", "batch"],
            ):
                with open(c.dir / "logs" / argv[0], "w") as log:
                    daemons.append(subprocess.Popen(argv, env=env, cwd=slurm, stdout=log, stderr=log))
                time.sleep(1)
            submitted = run(jobs / "deploy/submit", line["name"], 2, "--cpus-per-task=1", "--hold", f"--output={jobs}/%j.log", **user)
            need(submitted.returncode == 0, "the jobs were not submitted")
            shutil.rmtree(jobs / "secrets")
            run("scontrol", "release", submitted.stdout.split()[0], show=0, **user)
            c.take(1, 1)
            if not soon(90, c.outputs):
                sys.exit("no result came: " + " ".join(log.read_text()[-900:] for log in jobs.glob("*.log")))
            keys = int(c.outputs()["s000", 0])
            return (
                keys > 0,
                f"the sandboxed program read the private keys of {keys} of 2 jobs: its own worker, and one that is still queued",
            )
        finally:
            run("scancel", "--partition=scavenger", show=0, env=env)
            soon(30, lambda: not run("squeue", "--noheader", show=0, env=env).stdout)
            for daemon in reversed(daemons):
                daemon.terminate()
                daemon.wait()


play(case)
