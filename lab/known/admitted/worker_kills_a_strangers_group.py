"""A worker kills only its own programs (WRK7, WRK8).
A resident program exits with status 0 while it is idle. An unrelated job of the same user
then gets its process number, as happens when the numbers wrap,
and the worker gets a task. That job must live. With `control` it has another number. It
needs root and unshare, for process numbers of its own."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from admitted.kit import Small
from cluster import binary, need, until
from everyday.common import CONTROL, play

RECO = """import butterfly, os, threading

def reconstruct(task):
    threading.Timer(1, os._exit, [0]).start()
    return b"%d" % os.getpid()

butterfly.serve(reconstruct)
"""


def case():
    if os.getpid() != 1:
        need(os.geteuid() == 0, "this needs root")
        binary()
        os.execvp("unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy("python/src/butterfly/program.py", f"{folder}/butterfly.py")
        Path(folder, "reco.py").write_text(RECO)
        with Small({"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident": True}, slots=1, streams=1, buffers=1) as c:
            c.begin_run(1)
            c.send([0])
            until("the frame has its result", 60, c.outputs)
            pid = int(c.outputs()["s000", 0])
            until("the program has gone", 20, lambda: not Path(f"/proc/{pid}").exists())
            for _ in range(20):
                Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid + 5000 if CONTROL else pid - 1))
                job = subprocess.Popen(["sleep", "100"], start_new_session=True)
                if CONTROL or job.pid == pid:
                    break
                job.kill()
            need(CONTROL or job.pid == pid, "the job did not get the number")
            c.send(range(1, 9))
            until("the frames have their results", 60, lambda: len(c.outputs()) == 9)
            ended = job.poll()
            job.kill()
            return ended is not None, f"the program was process {pid}, and the unrelated job {job.pid} " + (
                "lives" if ended is None else f"was killed by signal {-ended}"
            )


play(case)
