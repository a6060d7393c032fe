"""`run restore` refuses unless the bundles cover every frame (docs/archive.md, A5).
A run with one lost frame a stream is evicted, and those frames are then sent after all, so each stream gets one more bundle.
The restore is given the archive's bundles but for one of the first ones. `control` leaves the late frames out."""

from archive.kit import CONTROL, RIDGEWAY, Site, play, say


def case():
    with Site(retention={"evict_above": 0}, bundle_size="20kB") as c:
        c.ok("run", "start", 1)
        c.send(1, [n for n in range(30) if n != 25])
        c.end_run(1, 30)
        c.ok("wait", 1, "--timeout", "100s")
        c.until_all(1, "evicted", 58)
        archive = c.archives[RIDGEWAY]
        first = archive.bundles(1)
        if not CONTROL:
            c.send(1, [25])
            c.until_all(1, "evicted", 60)
        forgotten = first[0]
        files = archive.fetch([p for p in archive.bundles(1) if p != forgotten], c.dir / "back")
        say("left behind:", forgotten, "\n        given:", *(f.name for f in files if "s000" in f.name))
        done = c.cli("run", "restore", 9001, *files, show=2)
        if done.returncode:
            return False, f"the restore refused, with exit {done.returncode}"
        waited = c.cli("wait", 9001, "--timeout", "100s", show=2)
        run = c.json("runs/9001")
        return True, (
            f"the restore exited 0 without a bundle of 10 saved frames: the new run has {run['saved']} of 60 saved and "
            f"{run['lost']} lost, and `wait` exits {waited.returncode}"
        )


play(case)
