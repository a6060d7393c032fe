"""A bundle whose contents change gets a new name, and each site copies every settled run unasked (docs/archive.md, A3 and ARC1).
A run of 10 frames is ended at 100 by mistake, is archived and evicted, and is then ended at 10. Later it is restored from the archive.
`control` ends it at 10 at once."""

import time

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.ok("run", "start", 1)
        c.send(1, range(10))
        c.end_run(1, 10 if CONTROL else 100, "--force")
        c.until_all(1, "evicted", 20, 120)
        archive = c.archives[RIDGEWAY]
        before = archive.bundles(1)
        c.end_run(1, 10, "--force")
        c.ok("wait", 1, "--timeout", "60s")
        c.ok("gaps", 1)
        soon(5 if CONTROL else 30, lambda: archive.bundles(1) != before and time.sleep(5) is None)
        if c.cli("run", "restore", 9001, *archive.fetch(archive.bundles(1), c.dir / "back"), show=1).returncode:
            return True, "the archive's bundles cannot be restored"
        c.cli("wait", 9001, "--timeout", "90s", show=1)
        old, new = c.json("runs/1"), c.json("runs/9001")
        return new["frames"] != old["frames"], (
            f"the run has {old['frames']} frames a stream and {old['lost']} lost; "
            f"restored from the archive, it has {new['frames']} and {new['lost']} lost"
        )


play(case)
