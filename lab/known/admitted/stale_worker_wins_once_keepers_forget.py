"""An old build does not win because the upgraded workers are down (SUS17).
Three workers of four get a new build, and make a run with it. Both keepers then lose
their disks, and those three go down. The next run must not be
made by the old build. With `control` the keepers restart with their disks."""

import os
import time

from admitted.kit import Small
from cluster import need
from everyday.common import CONTROL, play


class Spread(Small):
    """Each worker finds the program in a directory of its own."""

    def start(self, nodes):
        for node in nodes:
            folder, path = self.dir / "bin" / node["name"], os.environ["PATH"]
            if not folder.exists():
                install(folder, "old")
            os.environ["PATH"] = f"{folder}:{path}"
            super().start([node])
            os.environ["PATH"] = path


def install(folder, version):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "new").write_text(f"#!/bin/sh\necho {version}\n")
    (folder / "new").chmod(0o755)
    (folder / "new").rename(folder / "reco")


def case():
    with Spread({"command": ["reco"], "unconfined": True}, workers=2, deadline="45s") as c:
        c.take(1, 2)
        need(c.wait() == 0, "the first run was not processed")
        for worker in c.role("worker")[1:]:
            install(c.dir / "bin" / worker["name"], "new")
        time.sleep(10)
        c.take(2, 2)
        need(c.wait() == 0 and set(c.outputs().values()) == {b"new\n"}, "the new build did not make the second run")
        c.stop(c.role("worker")[1:] + c.role("keeper"))
        if not CONTROL:
            c.wipe(c.role("keeper"))
        c.start(c.role("keeper"))
        c.take(3, 5)
        status, old = c.wait(seconds=40), list(c.outputs().values()).count(b"old\n")
        return old > 0, f"{old} of 10 outputs are the replaced build's; `wait` exited {status}"


play(case)
