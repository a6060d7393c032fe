"""If the cluster file names an archive, `run delete` checks it (`run delete --help`, A4).
The file has `retention` alone, and both archives refuse everything. A run is taken and deleted, and its short grace ends.
`control` adds the key `archive`."""

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import must, soon


def case():
    with Site(guard=RIDGEWAY if CONTROL else None, delete_grace="5s") as c:
        for archive in c.archives.values():
            archive.status = 403
        c.take(1, 10)
        must("the run is at both sites", 60, lambda: c.cli("gaps", 1).returncode == 0)
        deleted = c.cli("run", "delete", 1, show=2)
        soon(20, lambda: deleted.returncode or c.json("runs/1").get("purged"))
        undone = c.cli("run", "undelete", 1, show=1)
        kept, bundles = c.readable(1), sum(len(a.bundles(1)) for a in c.archives.values())
        return (
            kept < 20,
            (
                f"`run delete` exited {deleted.returncode} and `run undelete` {undone.returncode}; "
                f"{kept} of 20 frames can be read, and the archives have {bundles} bundles"
            ),
        )


play(case)
