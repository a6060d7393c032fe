"""`run restore` refuses unless each frame is in one of the bundles or is listed as lost (docs/archive.md).
A stream joins a run that left it out. The run is evicted, and the stream's last frames come late, in several bundles.
The restore gets all but one of those, in a shell's order. `control` sends all the frames in time."""

import time

from archive.kit import CONTROL, RIDGEWAY, Site, play, say


def case():
    with Site(retention={"evict_above": 0}, bundle_size="8kB") as c:
        c.ok("run", "start", 1, "--streams", "s000")
        c.send(1, range(20), streams=["s000"])
        c.send(1, range(20 if CONTROL else 8), streams=["s001"])
        c.end_run(1, 20)
        if not CONTROL:
            c.until_all(1, "evicted", 28)
            c.send(1, range(8, 20), streams=["s001"])
        c.until_all(1, "evicted", 40)
        time.sleep(3)
        archive = c.archives[RIDGEWAY]
        forgotten = [p for p in archive.bundles(1) if b"run-1/s001/000013" in archive.files[p]]
        say("there are", *archive.bundles(1, "s001"), "\n        left behind:", *forgotten)
        done = c.cli("run", "restore", 9001, *archive.fetch([p for p in archive.bundles(1) if p not in forgotten], c.dir / "back"), show=2)
        if done.returncode:
            return False, f"the restore refused, with exit {done.returncode}"
        waited, gaps = c.cli("wait", 9001, "--timeout", "60s", show=2), c.cli("gaps", 9001, show=4)
        run = c.json("runs/9001")
        return (
            True,
            (
                f"the restore exited 0 without a bundle: the new run has {run['saved']} of 40 saved "
                f"and {run['lost']} lost; `wait` exits {waited.returncode}, and `gaps` {gaps.returncode}"
            ),
        )


play(case)
