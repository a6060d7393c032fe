"""Bug 3123. A deletion does not take the last sound copies of a frame.
A run is archived. Its bundles then leave both archives' disks, and the tapes spoil them, while their checksums stay on record.
The run is deleted for good."""

from archive.kit import Site, play
from promises.rig import must, soon


def case() -> tuple[bool, str]:
    with Site(tape=True) as c:
        c.take(1, 5)
        c.until_all(1, "archived", 10)
        archives = c.archives.values()
        must("each bundle is read back", 60, lambda: all(("GET", path) in a.log for a in archives for path in a.bundles(1)))
        for archive in archives:
            for path in archive.bundles(1):
                archive.offline.add(path)
                archive.rotten.add(path)
        if not soon(20, lambda: c.cli("run", "delete", 1, show=1).returncode == 0) or c.cli("run", "delete", 1, "--now", show=1).returncode:
            return False, "the deletion was refused"
        must("the frames are gone", 60, lambda: c.readable(1) == 0)
        unread = sum(len(a.offline) for a in archives)
        return all(a.offline for a in archives), f"`run delete --now` exited 0, while {unread} spoiled bundles were only on tape, unread"


play(case)
