"""`verify` does not pass what it has found lost in an archive (docs/archive.md).
A run is evicted. An archive then loses its outputs, and takes no more. `control` leaves the archive alone."""

from archive.kit import CONTROL, CORBEL, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0, "outputs": ["prompt"]}) as c:
        c.take(1, 5)
        c.until_all(1, "evicted", 10)
        archive = c.archives[CORBEL]
        soon(60, lambda: len(archive.outputs(1)) == 2 and c.cli("verify", 1).returncode == 0)
        archive.hook = lambda method, _: 507 if method == "PUT" and not CONTROL else None
        for path in () if CONTROL else archive.outputs(1):
            del archive.files[path]
        verified, has = c.cli("verify", 1).returncode, len(archive.outputs(1))
        return verified == 0 and has < 2, f"`verify` exits {verified}, and the archive has {has} of 2 bundles of outputs"


play(case)
