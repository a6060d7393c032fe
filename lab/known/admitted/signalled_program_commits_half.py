"""A preempted program's short output is never committed (WRK4; "A program that was told to stop has not succeeded").
A program catches SIGTERM, closes its output and exits 0, as physics frameworks do. It
gets the signal, and its worker gets it two seconds later.
No `ok` output may be short. With `control` the worker gets it 0.2 s later."""

import os
import signal
import time
from pathlib import Path

from admitted.kit import Small
from cluster import until
from everyday.common import CONTROL, play

GRACEFUL = "trap 'echo partial; exit 0' TERM; sleep 4 >&- 2>&- & wait; echo whole"


def case():
    with Small({"command": ["sh", "-c", GRACEFUL]}) as c:
        c.begin_run(1)
        c.send([0])
        until("both tasks run", 60, lambda: len(c.processes("sleep")) >= 2)
        victims = c.processes("sh")
        traced = sum("TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text() for pid in victims)
        for pid in victims:
            os.kill(pid, signal.SIGTERM)
        time.sleep(0.2 if CONTROL else 2)
        c.stop(c.role("worker"), signal.SIGTERM)
        c.start(c.role("worker"))
        c.end_run(1)
        status, outputs = c.wait(), c.outputs()
        short = sum(body != b"whole\n" for body in outputs.values())
        return (
            short > 0,
            (
                f"{short} of {len(outputs)} `ok` outputs are cut short; {traced} "
                f"of {len(victims)} programs were traced; `wait` exited {status}"
            ),
        )


play(case)
