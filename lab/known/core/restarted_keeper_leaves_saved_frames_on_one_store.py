"""Repair should keep a frame that the other site lacks on two machines. One site is dark,
and 20 frames are saved by a store and their buffer's pins.
The working site's keeper is restarted, and the buffer is then replaced by an empty one.
Half a minute later a store is emptied, and the dark site returns.
With `control` the keeper is not restarted.
"""

import signal
import time

from core.kit import CONTROL, A, B, Site, main
from promises.rig import must, soon

FRAMES = 20


def case():
    with Site(stores=3, streams=1, buffers=1) as c:
        c.ok("run", "start", 1)
        c.stop(c.pick(B))
        for n in range(FRAMES):
            c.send("s000", n, 100_000)
        must("all are saved", 30, lambda: c.tally(A) == {"saved": FRAMES})
        if not CONTROL:
            c.stop(c.pick(A, "keeper"), signal.SIGTERM)
            c.up(c.pick(A, "keeper"))
            must("the keeper gives its catalog", 30, lambda: c.tally(A) == {"saved": FRAMES})
        c.wipe([c.owner("s000")])
        c.up([c.owner("s000")])

        def alone():
            return sum(len(c.copies(A, key)) < 2 for key in c.sent)

        time.sleep(5)
        soon(25, lambda: not alone())
        exposed, store = alone(), c.node(c.copies(A, ("s000", 0))[0][0])
        c.wipe([store])
        c.up([store, *c.pick(B)])
        soon(40, lambda: c.everywhere() or "lost:destroyed" in c.tally(A))
        return (
            exposed > 0,
            (
                f"after the buffer's loss {exposed} of {FRAMES} saved frames stayed "
                f"on one store; after that store's loss the catalog says {c.tally(A)}"
            ),
        )


main(case)
