"""P1: no frame is refused while the sites could take it. While one site is dark, small frames pin a quarter of a buffer of 64 MB for good.
A frame of 50 MB, which is within `capacity` and `max_frame`, is then sent beside two idle stores. With `control` both sites are up.
"""

import os
import time

from core.kit import CONTROL, A, B, Site, main
from promises.rig import give_up, must


def case():
    with Site(streams=1, buffers=1, capacity="64MB") as c:
        c.ok("run", "start", 1)
        c.stop([] if CONTROL else c.pick(B))
        for n in range(20):
            c.send("s000", n, 1_000_000)
        must("all are saved or held", 60, lambda: set(c.tally(A)) <= {"saved", "held"})
        time.sleep(2)
        code, text = c.offer("s000", 20, os.urandom(50_000_000), "?wait=20s")
        if code not in (201, 503):
            give_up(f"it was answered {code}")
        return code == 503, f"the frame of 50 MB was answered {code} {text[:200].decode().strip()}"


main(case)
