"""B6, P17, CAL2, FND11: with one location slowed, each frame has its prompt result in time.
Run 1's calibration, of 20 MB, is made at Corbel, whose link has sagged. Run 2's frames are too large to reach Corbel soon.
Ridgeway has them, and idle workers, so it must go on with an older calibration. The control leaves the link alone."""

import os
import signal
import time

from history.kit import CONTROL, play, say
from history.wan import FarFarm
from promises.rig import must, own_network, soon

DEADLINE = 30
CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "calibrate", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
}


def case() -> tuple[bool, str]:
    with FarFarm(
        {"calibrate": ["head", "-c", "20000000", "/dev/urandom"]}, link={"delay": 0.0125}, stores=3, passes=CHAIN, deadline=f"{DEADLINE}s"
    ) as c:
        c.ok("run", "start", 1)
        c.emit(range(2))
        must("the first results", 30, lambda: len(c.rows("ridgeway")) == 4)
        c.stop(c.pick("ridgeway", "worker"), signal.SIGTERM)
        if not CONTROL:
            c.impair("corbel", rate=250e3)
        must("run 1 ends", 30, lambda: c.command("run", "end", 1, "--frames", 2, "--site", "ridgeway").returncode == 0)
        c.ok("wait", 1, "--pass", "calibration", "--site", "ridgeway")
        c.start(c.pick("ridgeway", "worker"))
        say(c.ok("run", "start", 2, "--site", "ridgeway").strip())
        c.run, began = 2, time.monotonic()
        for n in range(5):
            for stream in c.info["streams"]:
                c.put(stream, n, os.urandom(5_000_000))
        soon(2 * DEADLINE - 5, lambda: len(c.rows("ridgeway")) == 10)
        say(c.command("pass", "show", 2, "prompt", "--site", "ridgeway").stdout)
        results = len(c.rows("ridgeway"))
        return (
            results < 10,
            f"{results} of 10 frames had results after {time.monotonic() - began:.0f} s, with a deadline of {DEADLINE} s",
        )


own_network()
play(case)
