"""Bug 3462. Each frame gets its prompt result while one site has the frame and workers, and the ledger has its majority.
The sites are parted. Corbel makes run 1's calibration, begins run 2's prompt pass with it, and is destroyed.
No frame of run 2 gets a result, even once Corbel is rebuilt. The control has no cut."""

import signal
import time

from cluster import SITES
from history.kit import CONTROL, Farm, play, say
from promises.rig import must, own_network, soon

CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "fit", "span": 0, "groups": {"all": ["*"]}},
}


def case() -> tuple[bool, str]:
    with Farm({"fit": ["head", "-c", "16", "/dev/urandom"]}, passes=CHAIN, deadline="40s", store_grace="10s") as c:
        c.ok("run", "start", 1)
        c.emit(range(2))
        must("the first results", 30, lambda: len(c.rows("corbel")) == 4)
        c.stop(c.pick("ridgeway", "worker"), signal.SIGTERM)
        if not CONTROL:
            c.split(*SITES)
        must("run 1 ends", 30, lambda: c.command("run", "end", 1, "--frames", 2, "--site", "corbel").returncode == 0)
        c.ok("wait", 1, "--pass", "calibration", "--site", "corbel")
        c.ok("run", "start", 2, "--site", "corbel")
        must("run 2 has its file", 30, lambda: "gains=runs/1/" in c.command("pass", "show", 2, "prompt", "--site", "corbel").stdout)
        c.wipe(c.pick("corbel"))
        c.cut(None)
        c.start(c.pick("ridgeway", "worker") + c.pick("corbel"))
        time.sleep(5)
        c.run = 2
        c.emit(range(5))
        soon(60, lambda: len(c.rows("ridgeway")) == 10)
        say(c.command("pass", "show", 2, "prompt").stdout)
        results = len(c.rows("ridgeway"))
        return results < 10, f"{results} of 10 frames have a result past their deadline, with every machine up again"


own_network()
play(case)
