"""SUS6, W5, B5, FND11: with one machine slowed, nothing times out while it makes
progress, and a frame is `failed` only if its program has failed on it.
A run is saved at both sites, and Corbel's workers have left. Then one of Ridgeway's stores gets
a slow network, on which it still answers, and a pass over the run begins.
Attempts that are still fetching their frames are stopped as hung programs. After three,
those frames are committed as `failed`, although no program has seen them.
The network is mended, and `wait` exits 0. The control leaves the store's network alone.
"""

import os
import signal

from history.kit import CONTROL, play
from history.wan import FarFarm
from promises.rig import give_up, must, own_network

DEADLINE, FRAMES, SIZE = 20, 3, 6_000_000


def case():
    with FarFarm(link={"delay": 0.0125}, far="ridgeway-store-0", stores=3, streams=6, slots=8, deadline=f"{DEADLINE}s") as c:
        c.ok("run", "start", 1)
        if {c.put(stream, n, os.urandom(SIZE)) for n in range(FRAMES) for stream in c.info["streams"]} != {201}:
            give_up("a frame was not taken")
        c.ok("run", "end", 1, "--frames", FRAMES)
        c.ok("wait", 1)
        must("both sites are up to date", 60, c.up_to_date)
        c.stop(c.pick("corbel", "worker"), signal.SIGTERM)
        if not CONTROL:
            c.impair("far", rate=250e3, queue=0.5, fair=1)
        c.ok("reprocess", 1, "again")
        c.command("wait", 1, "--pass", "again", "--timeout", "110s")
        c.mend()
        code, results = c.command("wait", 1, "--pass", "again", "--timeout", "60s").returncode, c.rows("corbel", "again")
        failed = [r for r in results if r["status"] == "failed" and not r.get("replaced_in")]
        return (
            bool(failed) or code != 0,
            (
                f"{len(failed)} of {len(results)} sound frames are failed, {sum(bool(r.get('suspect')) for r in failed)} "
                f"as suspect: { {r['error'] for r in failed} }; `wait` exited {code}"
            ),
        )


own_network()
play(case)
