"""`run recall` waits until the frames can be read, and exits 3 only if neither site can bring them back (ARC6).
The stores are at their usual level, so a recall must first evict another run, whose reading back takes 75 s. Nothing fails.
`control` has that take 5 s."""

import time

from archive.kit import CONTROL, Site, play
from promises.rig import must


def case():
    with Site(store_mb=130) as c:
        for run in range(1, 5):  # three fit below evict_above
            c.take(run, 20, size=1_100_000)
            c.until_all(run, "archived", 40)
        c.until_all(1, "evicted", 40)
        time.sleep(3)
        until = time.monotonic() + (5 if CONTROL else 75)
        for archive in c.archives.values():
            archive.hook = lambda method, path: time.sleep(
                max(until - time.monotonic(), 0) if method == "GET" and path.startswith("2/") else 0
            )
        began, recalled = time.monotonic(), c.cli("run", "recall", 1, show=3).returncode
        took = time.monotonic() - began
        must("the frames come back", 90, lambda: c.readable(1) == 40)
        return (
            recalled != 0,
            f"`run recall` exited {recalled} after {took:.0f} s; all 40 frames were back after {time.monotonic() - began:.0f} s",
        )


play(case, own_mounts=True)
