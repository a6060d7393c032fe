"""RUN4, RUN5, P15: at a cut-off site `run start` exits 1 unless it asks only for the
defaults, and streams that a run leaves out are never called lost.
Corbel is cut off, and `run start 2 --streams s000` is given there. Six frames of s000 are sent, and the run is ended at Ridgeway.
The opening exits 0, so nobody repeats it, and Ridgeway records every frame of the other
streams as lost. The control gives the opening to Ridgeway.
"""

import json
import time

from history.kit import CONTROL, Farm, play
from promises.rig import give_up, must, own_network


def case():
    with Farm(streams=3, deadline="24s") as c:
        c.take_run(1, 2)
        c.ok("wait", 1)
        c.cut("corbel")
        time.sleep(6)
        opening = ["run", "start", 2, "--streams", "s000", "--site"]
        code = c.command(*opening, "ridgeway" if CONTROL else "corbel").returncode
        if code:
            c.ok(*opening, "ridgeway")
        c.run = 2
        if {c.put("s000", n, b"frame %d" % n) for n in range(6)} != {201}:
            give_up("a frame was not taken")
        must("the run ends", 20, lambda: c.command("run", "end", 2, "--frames", 6, "--site", "ridgeway").returncode == 0)
        lost = json.loads(c.ok("wait", 2, "--site", "ridgeway", "--timeout", "60s", "--json"))["lost"]
        return (
            lost > 0,
            f"the opening exited {code}; `wait` at Ridgeway then exited 0 with {lost} frames lost, although all 6 of the run's were saved",
        )


own_network()
play(case)
