"""`saved` is never withdrawn. Here frames are saved at Ridgeway and in their buffer while
Corbel is down. Ridgeway is then destroyed while that buffer is silent.
With the argument `control`, the buffer stays up."""

import os
import sys

from cluster import until
from frames.common import Lab, main, shape


def case():
    with Lab(shape=shape()) as c:
        stream = next(iter(c.info["streams"]))
        c.kill(c.pick("corbel"))
        for n in range(3):
            c.send(stream, n, os.urandom(100_000))
        until("Ridgeway calls the frames saved", 60, lambda: c.saved("ridgeway") == set(c.sent))
        c.kill(c.pick("ridgeway"))  # first, or its keepers would see the buffer die, and tell the standby what is saved
        if sys.argv[1:] != ["control"]:
            c.kill([c.buffer_of(stream)])
        c.wipe(c.pick("ridgeway"))
        c.start(c.pick("corbel") + c.pick("ridgeway"))
        catalog = {}
        until("Ridgeway gives a catalog", 60, lambda: catalog.update(c.catalog("ridgeway")) or catalog)
        saved = catalog[stream]["saved_prefix"]
        return saved < len(c.sent), f"Ridgeway had called {len(c.sent)} frames saved, and now calls {saved} of them so"


main(case)
