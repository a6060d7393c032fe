"""A purged run's room is freed, and nothing brings it back (docs/operations.md, "Delete a run").
An older, evicted run is being recalled from slow archives when it is deleted, with `--now`. `control` deletes it after the recall."""

import time

from archive.kit import CONTROL, RIDGEWAY, Site, play, say
from cluster import SITES
from promises.rig import give_up, must


def case():
    with Site(retention={"evict_above": 0}, bundle_size="4kB") as c:
        c.take(1, 40)
        c.until_all(1, "evicted", 80)
        for run in (2, 3):  # buffers remember the last two runs' frames
            c.take(run, 1)
        time.sleep(5)
        for archive in c.archives.values():
            archive.hook = lambda method, path: time.sleep(1.5 if method == "GET" and path.endswith(".tar") else 0)
        if c.http("PUT", f"{c.info['sites'][RIDGEWAY][0]}/v1/runs/1/recall")[0] != 200:
            give_up("the recall was refused")

        def missing():
            return [c.json("runs/1/recall", site).get("missing", 80) for site in SITES]

        must("frames come back", 90, lambda: max(missing()) == 0 if CONTROL else min(missing()) < 80)
        if c.cli("run", "delete", 1, show=1).returncode or c.cli("run", "delete", 1, "--now", show=1).returncode:
            return False, "the deletion was refused during the recall"
        time.sleep(40)
        late = c.json("runs/1").get("late", 0) or sum(r.get("late", 0) for r in c.json("status").get("runs", []))
        c.cli("run", "list", show=3)
        status = c.cli("status", "--check")
        for line in status.said.splitlines():
            "delet" in line.lower() and say(line)
        return (
            late > 0,
            f"40 s after its purge, {late} of the run's 80 frames are back in the stores, and `status --check` exits {status.returncode}",
        )


play(case)
