"""A saved frame stays in two locations, or the stores keep it (promises 1 and 2).
Only Ridgeway has an archive. Corbel loses its stores' disks and stays dark, while new frames fill Ridgeway beyond 80%.
Ridgeway's archive then loses the first run's bundles, and Corbel returns. `control` leaves Ridgeway under 80%."""

import time

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from promises.rig import must, soon


def case():
    with Site(store_mb=100, archived=[RIDGEWAY], capacity="16MB", store_grace="5s") as c:
        c.take(1, 20, size=1_100_000)
        c.until_all(1, "archived", 40, sites=[RIDGEWAY])
        must("the run is at both sites", 60, lambda: c.cli("gaps", 1).returncode == 0)
        stores = c.pick(CORBEL, "store")
        c.wipe(stores)
        c.start(stores[:1])  # long enough to show that it is empty
        must("Ridgeway knows that Corbel lacks frames", 30, lambda: c.json("runs/1").get("owed", {}).get(CORBEL))
        c.wipe(stores)
        c.ok("run", "start", 2)
        n = 0
        while c.fill(RIDGEWAY) < (0.6 if CONTROL else 0.83) and not any(c.counts(1, "evicted")) and n < 60:
            c.send(2, [n], 1_100_000)
            n += 1
            time.sleep(0.4)
        soon(15, lambda: c.counts(1, "evicted")[0] == 40)
        evicted, owed = c.counts(1, "evicted")[0], c.json("runs/1")["owed"][CORBEL]
        for path in c.archives[RIDGEWAY].bundles(1):
            del c.archives[RIDGEWAY].files[path]
        c.start(stores)
        c.cli("run", "recall", 1, "--timeout", "30s", show=2)
        kept = c.readable(1)
        return (
            kept < 40,
            (
                f"Ridgeway evicted {evicted} frames while it knew that Corbel lacked "
                f"{owed}; after its archive lost them, {kept} of 40 can be read"
            ),
        )


play(case, own_mounts=True)
