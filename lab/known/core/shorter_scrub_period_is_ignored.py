"""DISK6 and MAP2: a store rereads all that it has within `scrub_period`, and `cluster
apply` changes a setting at once. A cluster with the default period
takes twenty frames, and is then given a period of 5 s. A byte of each frame rots at one store, which has eight periods to find that.
With `control` the cluster begins with a period of 6 s.
"""

import os
import time

from core.kit import CONTROL, A, Site, main
from promises.rig import give_up, must, soon

FRAMES, SIZE = 20, 2_000_000


def case():
    with Site(stores=1, streams=1, buffers=1, **({"scrub_period": "6s"} if CONTROL else {})) as c:
        c.ok("run", "start", 1)
        for n in range(FRAMES):
            c.send("s000", n, SIZE)
            time.sleep(0.3)
        must("both sites have every frame", 60, c.everywhere)
        c.config["scrub_period"] = "5s"
        c.write_config()
        c.ok("cluster", "apply", c.dir / "c/cluster.yaml")
        time.sleep(3)
        folder = c.path(c.node(f"{A}-store-0"))
        files = [p for p in (folder / "data").iterdir() if SIZE <= p.stat().st_size < SIZE + 20_000]
        if len(files) != FRAMES:
            give_up(f"{len(files)} files have a frame's size")
        for path in files:
            with open(path, "r+b") as f:
                first = f.read(1)
                f.seek(0)
                f.write(bytes([first[0] ^ 1]))
                os.fsync(f.fileno())

        def found():
            return sum(".s000." in p.name for p in (folder / "damaged").iterdir())

        soon(40, lambda: found() == FRAMES)
        return found() < FRAMES, f"within eight periods of 5 s the store found {found()} of {FRAMES} rotten frames"


main(case)
