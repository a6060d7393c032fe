"""python.md: the same script works for one frame, resident or shared. B6, PASS15: every sound frame gets a sound result in time.

A resident script keeps 10 MB of each frame's work, under `memory: 300MB`, so that after
some 25 frames its process can only raise MemoryError.
A fresh process does any frame well, so all 200 must be `ok` within the deadline of 60 s. In
the control the script exits on MemoryError, and so is replaced."""

import sys

from cluster import need
from everyday.common import CONTROL, play, say
from programs.kit import Farm, installed

RECO = f"""import butterfly, os
histograms = []

def reconstruct(task):
    try:
        histograms.append(bytearray(10_000_000))
    except MemoryError:
        {"os._exit(1)" if CONTROL else "raise"}
    return b"fine"

butterfly.serve(reconstruct)
"""


def case():
    with installed({"reco.py": RECO}, package=True) as folder:
        program = {"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident": True, "memory": "300MB"}
        with Farm({"prompt": program}, deadline="60s", streams=4) as c:
            c.take(1, 50, period=0.3)
            status, rows = c.wait(1, seconds=70), c.listed(1)
            good, failed = (sum(row["status"] == word for row in rows) for word in ("ok", "failed"))
            need(good >= 20, f"only {good} frames succeeded")
            say(c.says("pass", "show", 1, "prompt")[1][:420])
            return (
                good < 200,
                (
                    f"of 200 sound frames {good} are ok, {failed} are committed as failed "
                    f"and {200 - len(rows)} have no result after 70 s; `wait` exited {status}"
                ),
            )


play(case)
