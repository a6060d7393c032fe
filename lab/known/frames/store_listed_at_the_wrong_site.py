"""A saved frame survives the loss of any one location. Here a new store is listed at
Corbel, but stands at Ridgeway, and so is destroyed with it."""

import os
import time

from cluster import SITES, until
from frames.common import Lab, main, shape, within


def case():
    with Lab(shape=shape()) as c:
        misplaced = c.pick("corbel", "store")[0]
        for n in range(5):
            for stream in c.info["streams"]:
                c.send(stream, n, os.urandom(100_000))
        for site in SITES:
            until(
                "both sites have the frames", 60, lambda site=site: c.saved(site) == set(c.sent) and all(c.has(site, key) for key in c.sent)
            )
        time.sleep(12)  # buffers let go, and spare copies are dropped
        c.wipe(c.pick("ridgeway") + [misplaced])
        within(15, lambda: all(c.has("corbel", key) for key in c.sent))
        gone = [key for key in c.sent if not c.has("corbel", key)]
        return bool(gone), f"after the loss of all that stands at Ridgeway, {len(gone)} of {len(c.sent)} saved frames are nowhere"


main(case)
