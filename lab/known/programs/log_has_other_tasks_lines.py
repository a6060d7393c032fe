"""OUT1, OUT2, `serve`'s own words: what a C or C++ library prints goes to the task's log, and all of a log is the winning attempt's.

A resident program under `serve` has a library print one line for each frame, with printf. With `shared` it is shared.
Each log must be just that line. The control starts the same script for each frame."""

import os
import sys

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

RECO = """import butterfly, ctypes
library = ctypes.CDLL(None)

def reconstruct(task):
    library.printf(b"%s", f"fit of {task.stream}/{task.frame} did not converge {'.' * 200}\\n".encode())
    return b""

butterfly.serve(reconstruct)
"""


def case():
    os.environ.pop("PYTHONUNBUFFERED", None)
    kind = {} if CONTROL else {"shared" if "shared" in sys.argv else "resident": True}
    with (
        installed({"reco.py": RECO}, package=True) as folder,
        Farm({"prompt": {"command": [sys.executable, "-B", "reco.py"], "dir": folder, **kind}}) as c,
    ):
        c.take(1, 50)
        need(c.wait(1) == 0 and len(made := c.outputs(1)) == 100, "the pass did not finish")
        logs = {f"{stream}/{n}": c.ok("log", 1, stream, n).split() for stream, n in made}
        lacking = sum(name not in log for name, log in logs.items())
        foreign = sum(any(other in log for other in logs if other != name) for name, log in logs.items())
        return lacking + foreign > 0, f"of 100 logs, {lacking} lack their task's line, and {foreign} have other tasks' lines"


play(case)
