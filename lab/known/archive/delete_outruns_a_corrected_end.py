"""A run that was deleted with the archive's check can be restored as it was (docs/archive.md).
A run of 20 frames is ended at 10 by mistake, and archived. The archives then take no new
file (507). The end is corrected, and the run is deleted
and restored. `control` has the archives take files."""

import time

from archive.kit import CONTROL, Site, play


def case():
    with Site() as c:
        c.ok("run", "start", 1)
        c.send(1, range(20))
        c.end_run(1, 10, "--force")
        c.until_all(1, "archived", 40)
        time.sleep(3)
        for archive in c.archives.values():
            archive.hook = lambda method, path: 507 if method == "PUT" and not CONTROL else None
        c.end_run(1, 20, "--force")
        c.ok("wait", 1, "--timeout", "60s")
        time.sleep(8)
        c.cli("run", "list", show=2)
        if c.cli("run", "delete", 1, show=2).returncode or c.cli("run", "delete", 1, "--now", show=2).returncode:
            return False, "the deletion is refused"
        restored = c.cli("run", "restore", 9001, *archive.fetch(archive.bundles(1), c.dir / "back"), show=2).returncode
        waited = c.cli("wait", 9001, "--timeout", "60s", show=3).returncode
        saved = c.json("runs/9001").get("saved")
        return saved != 40, f"`run delete` exits 0, `run restore` {restored} and `wait` {waited}; the restored run has {saved} of 40 frames"


play(case)
