"""C10, C15 and DASH1: `status` and `where` tell where frames are, and a keeper that
cannot tell says so. A run of 200 frames is verified at both sites.
Corbel is killed, nothing more is sent, and one of Ridgeway's two keepers is restarted.
Both are then asked. With `control` it is not restarted.
"""

import signal
import time

from core.kit import CONTROL, A, B, main
from promises.rig import must
from status.common import Watched, words


def case():
    with Watched(keepers=2, workers=1) as c:
        c.take_run(1, 100)
        c.ok("wait", 1)
        must("both sites have it all", 60, lambda: c.command("verify", 1).returncode == 0 and c.fine())
        time.sleep(3)
        c.stop(c.pick(B))
        restarted, other = c.pick(A, "keeper")
        time.sleep(6)
        if not CONTROL:
            c.stop([restarted], signal.SIGTERM)
            c.up([restarted])
        time.sleep(30)
        said = []
        for keeper in (restarted, other):
            health = must("the keeper gives its status", 30, lambda keeper=keeper: c.health(keeper))
            said.append((next(s["debt_frames"] for s in health["sites"] if s["name"] == B), health.get("saved_alone", 0)))
            print(
                keeper["name"],
                words(health["of"]["data"]),
                words(health["of"]["sites"]),
                c.call(keeper["addr"], "GET", "/v1/runs/1/streams/s000/frames/0/story")[1].decode().strip()[:400],
                sep="\n  ",
            )
        return said[0] != (0, 0), (
            f"Corbel has all 200 frames. {restarted['name']} says that it is "
            f"owed {said[0][0]}, and that {said[0][1]} are in one location only; "
            f"{other['name']} says {said[1][0]} and {said[1][1]}"
        )


main(case)
