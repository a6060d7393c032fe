"""A run that `retention` has archived can be brought back from all of its bundles (docs/archive.md, ARC1 and A5).
One of a run's two streams sends nothing, so its frames are lost on record. `run restore` then gets all that the archive has.
`control` has that stream send one frame."""

import json

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import soon


def case():
    with Site(guard=RIDGEWAY) as c:
        c.ok("run", "start", 1)
        c.send(1, range(10), streams=["s000"])
        if CONTROL:
            c.send(1, [0], streams=["s001"])
        c.end_run(1, 10)
        c.ok("wait", 1, "--timeout", "100s")
        c.until_all(1, "archived", 11 if CONTROL else 10)
        archive = c.archives[RIDGEWAY]
        listed = [b["archive_path"] for b in json.loads(c.ok("bundles", 1, "--json"))]
        soon(10, lambda: set(listed) <= set(archive.bundles(1)))
        restored = c.cli("run", "restore", 9001, *archive.fetch(archive.bundles(1), c.dir / "back"), show=1)
        deleted = c.cli("run", "delete", 1, show=1)
        return restored.returncode != 0, (
            f"the archive has {len(archive.bundles(1))} of the {len(listed)} bundles that `bundles` lists; "
            f"`run restore` of all of them exits {restored.returncode}, and `run delete` {deleted.returncode}"
        )


play(case)
