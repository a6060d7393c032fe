"""A catalog calls no frame saved that is known to be nowhere (promise 3).
A run is evicted, both archives lose its bundles, and `verify` finds that. `control` leaves the bundles alone."""

from archive.kit import CONTROL, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 5)
        c.until_all(1, "evicted", 10)
        soon(30, lambda: c.readable(1) == 0)
        for archive in () if CONTROL else c.archives.values():
            for path in archive.bundles(1):
                del archive.files[path]
        c.cli("verify", 1, show=1)
        vanished = soon(15, lambda: c.json("runs/1").get("vanished", 0)) or 0
        saved = sum(stream["saved_prefix"] for stream in c.json("runs/1/catalog")["streams"])
        return saved + vanished > 10, f"of 10 frames, {vanished} are in no store or archive, and the catalog calls {saved} saved"


play(case)
