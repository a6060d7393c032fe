"""`run list` shows what is archived (ARC9), and the runbook's cure for full stores is to delete an archived run.
Both archives become full after one of a run's eight streams. If `run list` then calls the run archived, it is deleted.
`control` leaves the archives room."""

import re
import time

from archive.kit import CONTROL, Site, play
from cluster import SITES
from promises.rig import must, soon


def case():
    with Site(streams=8, delete_grace="5s") as c:
        for archive in c.archives.values():
            archive.hook = lambda method, path: 507 if method == "PUT" and re.search(r"s00[1-7]", path) and not CONTROL else None
        c.take(1, 5)
        must("both sites have archived something", 60, lambda: all(all(c.counts(1, "archived", site)) for site in SITES))
        time.sleep(10)
        state = re.split(r"\s{2,}", c.cli("run", "list", show=2).stdout.splitlines()[1])[1]
        has = max(len(archive.bundles(1)) for archive in c.archives.values()) * 5
        line = f"`run list` says `{state}`, and the archives have {has} of 40 frames"
        if state != "settled, archived" or has == 40:
            return False, line
        deleted = c.cli("run", "delete", 1, show=1).returncode
        soon(20, lambda: deleted or c.json("runs/1").get("purged"))
        return True, f"{line}; `run delete` exited {deleted}, and after its grace {c.readable(1)} can be read"


play(case)
