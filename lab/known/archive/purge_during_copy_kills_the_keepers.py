"""A run may be deleted at any time after its end (docs/operations.md), and keepers must outlive that.
A run of 20 streams is on its way to sound archives, which take three seconds for each bundle, when it is deleted with `--now`.
`control` deletes it once it is archived."""

import re
import threading
import time

from archive.kit import CONTROL, Site, play, say
from promises.rig import give_up, must, soon


def case():
    with Site(streams=20) as c:
        begun = threading.Event()
        for archive in c.archives.values():
            archive.hook = lambda method, path: time.sleep(3) if method == "PUT" and ".tar" in path and not begun.set() else None
        c.take(1, 1)
        must("the copying begins", 60, begun.is_set)
        if CONTROL:
            c.until_all(1, "archived", 20)
        elif 20 in c.counts(1, "archived"):
            give_up("the run was archived too soon")
        for flags in ([], ["--now"]):
            if c.cli("run", "delete", 1, "--force", *flags, show=1).returncode:
                return False, "the deletion was refused"
        soon(25, lambda: len(c.dead()) == 2)
        dead = c.dead()
        for node in dead:
            say(node["name"], *re.findall(r"^panic: .*|archiving/copy\.go:\d+", c.log(node), re.M)[:2])
        return bool(dead), f"{len(dead)} of 2 keepers died"


play(case)
