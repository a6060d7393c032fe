"""P21: a silent store's copies are replaced only after `store_grace`, here ten minutes. A
site loses power, and one of its three stores boots 20 s later
than the rest. Nothing should cross the link for that, and no frame should end up twice at
the site. With `control` the keeper keeps its power.
"""

import time

from core.kit import CONTROL, B, Site, main
from promises.rig import must

FRAMES, SIZE = 100, 100_000


def case():
    with Site(stores=3, streams=3, buffers=1, store_grace="10m") as c:
        c.ok("run", "start", 1)
        for n in range(FRAMES):
            for stream in c.info["streams"]:
                c.send(stream, n, SIZE)
        must("both sites have every frame", 60, c.everywhere)
        must("both sites are up to date", 60, lambda: "Both sites are up to date" in c.status())

        def twice():
            return sum(sum(name.startswith(B) for name, _ in c.copies(B, key)) > 1 for key in c.sent)

        before = twice()
        late, *stores = c.pick(B, "store")
        others = stores + ([] if CONTROL else c.pick(B, "keeper"))
        c.stop([late, *others])
        c.up(others)
        time.sleep(20)
        c.up([late])
        must("both sites have every frame again", 60, c.everywhere)
        must("both sites are up to date again", 60, lambda: "Both sites are up to date" in c.status())
        time.sleep(20)
        added = twice() - before
        return added > 0, (
            f"a store was away for 20 s of its 10 minutes of grace; {added} "
            f"of {len(c.sent)} frames were fetched again from the other site, "
            f"and are still twice at {B} 20 s after its return"
        )


main(case)
