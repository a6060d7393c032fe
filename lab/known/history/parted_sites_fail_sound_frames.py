"""SUS6, B5, B7: a frame is `failed` only after a last attempt at the other site, and a partition only delays results.
The link between the sites is cut. Both still have the readout, the ledger and their
workers. The program fails on one frame of each stream at Corbel only.
Those are committed within seconds as `failed`, and not `suspect`, with no attempt at
Ridgeway. After the cut `wait` exits 0. The control has no cut.
"""

import os

from cluster import SITES
from history.kit import CONTROL, Farm, play
from promises.rig import give_up, must, own_network

PROGRAM = 'if [ "$HOST_SITE" = corbel ] && [ $BUTTERFLY_FRAME = 5 ]; then exit 1; fi; sha256sum'


class Sited(Farm):
    def start(self, nodes):
        for node in nodes:
            os.environ["HOST_SITE"] = node["location"]
            super().start([node])


def case():
    with Sited({"prompt": ["sh", "-c", PROGRAM]}, streams=4, workers=3) as c:
        c.ok("run", "start", 1)
        c.emit(range(2), 0.5)
        must("the first results", 30, lambda: len(c.rows("corbel")) == 8)
        if not CONTROL:
            c.split(*SITES)
        c.emit(range(2, 20))
        c.cut(None)
        must("the run ends", 30, lambda: c.command("run", "end", 1, "--frames", 20).returncode == 0)
        code, results = c.command("wait", 1, "--timeout", "100s").returncode, c.ask_json("results", 1)
        if len(results) < 80 or {r["site"] for r in results if r["frame"] in (6, 7)} != set(SITES):
            give_up(f"there are {len(results)} results, or one site made none meanwhile")
        failed = [(r["stream"], r["frame"], r["site"]) for r in results if r["status"] == "failed" and not r.get("suspect")]
        return bool(failed), f"{len(failed)} frames that Ridgeway can process are failed, and not suspect: {failed}; `wait` exited {code}"


own_network()
play(case)
