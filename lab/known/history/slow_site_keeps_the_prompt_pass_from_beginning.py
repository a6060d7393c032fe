"""B6, P17, CAL2, FND11: with one location slowed, each frame has its prompt result within
the deadline, and waits at most `calibration_wait` for a calibration.
Corbel's link sags, and Corbel has no workers. Run 1's calibration, of 20 MB, is then made at
Ridgeway, and run 2 is opened and taken. Ridgeway has its frames, the calibration,
idle workers and the ledger's majority. But the prompt pass does not begin until the file has crawled
to Corbel. The control cuts Corbel off altogether, which is the greater fault.
"""

import signal
import time

from history.kit import CONTROL, play, say
from history.wan import FarFarm
from promises.rig import give_up, must, own_network, soon

DEADLINE = 30
CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "calibrate", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
}


def case():
    with FarFarm(
        {"calibrate": ["head", "-c", "20000000", "/dev/urandom"]}, link={"delay": 0.0125}, stores=3, passes=CHAIN, deadline=f"{DEADLINE}s"
    ) as c:
        c.ok("run", "start", 1)
        c.emit(range(2))
        must("the first results", 30, lambda: len(c.rows("ridgeway")) == 4)
        c.stop(c.pick("corbel", "worker"), signal.SIGTERM)
        c.cut("corbel") if CONTROL else c.impair("corbel", rate=250e3)
        must("run 1 ends", 30, lambda: c.command("run", "end", 1, "--frames", 2, "--site", "ridgeway").returncode == 0)
        c.ok("wait", 1, "--pass", "calibration", "--site", "ridgeway")
        say(c.ok("run", "start", 2, "--site", "ridgeway").strip())
        c.run, began = 2, time.monotonic()
        c.emit(range(5))
        soon(2 * DEADLINE - 5, lambda: len(c.rows("ridgeway")) == 10)
        say(c.command("pass", "show", 2, "prompt", "--site", "ridgeway").stdout)
        results, saved = len(c.rows("ridgeway")), len(c.saved("ridgeway"))
        if saved < 10:
            give_up("the frames were not saved")
        return (
            results < 10,
            f"{results} of {saved} saved frames had results after {time.monotonic() - began:.0f} s, with a deadline of {DEADLINE} s",
        )


own_network()
play(case)
