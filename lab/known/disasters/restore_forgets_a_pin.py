"""A pinned run is never evicted (docs/archive.md), and `ledger recover` brings back what was acknowledged, or refuses (L2, L6).

A run is taken and pinned. Just after `run pin` has exited 0, the keepers and the ledger's
members are killed, and the members lose their disks.
The stores stay up. The ledger is restored with no flag. It is a race with the next backup, so it is tried on three runs.
With `tag` the command is `run tag`. With `control` three seconds pass between the command and the kill."""

import sys
import time

from cluster import SITES
from disasters.kit import Site
from operators.kit import CKSUM, CONTROL, play
from promises.rig import must, soon

TAG = "tag" in sys.argv[1:]


def main():
    with Site(stores=3, workers=1, programs={"prompt": CKSUM}) as c:
        for run in (1, 2, 3):
            c.whole_run(run, 1)
            must("the run is settled", 60, lambda run=run: c.summary(run)["settled"])
            time.sleep(2)
            argv, key = (("run", "tag", run, "good"), "tags") if TAG else (("run", "pin", run), "pinned")
            c.ok(*argv)
            if CONTROL:
                time.sleep(3)
            c.stop(c.role("keeper") + c.role("ledger"))
            c.lose_ledger()
            c.start(c.role("keeper"))
            words = c.restored()
            if not soon(10, lambda run=run, key=key: all(c.summary(run, site).get(key) for site in SITES)):
                return (
                    True,
                    (
                        f"{' '.join(map(str, argv))} exited 0, and so did ledger recover "
                        f'("{words}"), after which the run is not {"tagged" if TAG else "pinned"}'
                    ),
                )
        return False, "all 3 were kept"


play(main)
