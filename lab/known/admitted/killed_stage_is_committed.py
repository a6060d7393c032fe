"""A program that is killed, as for lack of memory, has not succeeded (WRK5, PASS19, Y9).
The program is `reco | gzip`, and `reco` gets SIGKILL half way through, once for each frame. The worker traces that process and sees it die.
No `ok` output may be short. With `control` nothing is killed."""

import gzip
import os
import signal
import tempfile
from pathlib import Path

from admitted.kit import Small
from cluster import until
from everyday.common import CONTROL, play


def case():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "reco").write_text("echo first half; sleep 2; echo second half\n")
        Path(folder, "run").write_text("sh reco | gzip\n")
        with Small({"command": ["sh", "run"], "dir": folder}) as c:
            c.begin_run(1)
            c.send([0])
            until("both tasks run", 60, lambda: len(c.processes("sleep")) >= 2)
            victims = [pid for pid in c.processes("sh") if b"reco" in Path(f"/proc/{pid}/cmdline").read_bytes()]
            traced = sum("TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text() for pid in victims)
            for pid in [] if CONTROL else victims:
                os.kill(pid, signal.SIGKILL)
            c.end_run(1)
            status, outputs = c.wait(), c.outputs()
            short = sum(gzip.decompress(body) != b"first half\nsecond half\n" for body in outputs.values())
            return (
                short > 0,
                (
                    f"{short} of {len(outputs)} `ok` outputs are cut short; {traced} "
                    f"of {len(victims)} stages were traced; `wait` exited {status}"
                ),
            )


play(case)
