"""Bug 3121. `run restore` does not record a frame as lost that the archive has.
A frame is archived as lost, comes late, and gets a bundle of its own. Another cluster is given only the earlier bundles.
`control` gives it all of them."""

from archive.kit import CONTROL, RIDGEWAY, Site, play
from cluster import need
from promises.rig import must


def case() -> tuple[bool, str]:
    with Site(retention={"evict_above": 0}) as c:
        c.ok("run", "start", 1)
        c.send(1, range(5), streams=["s001"])
        c.send(1, [0, 1, 3, 4], streams=["s000"])
        c.end_run(1, 5)
        c.until_all(1, "evicted", 9, seconds=180)
        archive = c.archives[RIDGEWAY]
        early = archive.bundles(1)
        c.send(1, [2], streams=["s000"])
        late = c.sent[1, "s000", 2]
        must("the late frame is archived", 90, lambda: any(late in archive.files[path] for path in archive.bundles(1)))
        need(not any(late in archive.files[path] for path in early), "the late frame is in one of the earlier bundles")
    with Site(archived=(), name="another") as c:
        restored = c.cli("run", "restore", 1, *archive.fetch(archive.bundles(1) if CONTROL else early, c.dir / "back"), show=2)
        if restored.returncode:
            need(not CONTROL and "--partial" in restored.said, "the restore failed for another reason")
            return False, "the restore refused"
        c.ok("wait", 1, "--timeout", "100s")
        run = c.json("runs/1")
        return run["lost"] > 0, f"the restore and `wait` exited 0, with {run['saved']} of 10 archived frames saved and {run['lost']} lost"


play(case)
