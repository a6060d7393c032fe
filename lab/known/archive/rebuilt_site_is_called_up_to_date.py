"""Once both sites are up and connected, every saved frame is at both (promise 1), and `status` says when that is so.
A run is evicted. Corbel is destroyed, with its archive, and rebuilt, and it archives the next run into the empty archive.
A minute after `status` calls both sites up to date, Corbel should have the first run too. `control` spares Corbel's archive."""

from archive.kit import CONTROL, CORBEL, Site, play
from promises.rig import must, soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 10)
        c.until_all(1, "evicted", 20)
        archive, nodes = c.archives[CORBEL], c.pick(CORBEL)
        c.wipe(nodes)
        if not CONTROL:
            archive.files.clear()
        c.start(nodes)
        must("Corbel is back", 90, lambda: c.ready(nodes))
        c.take(2, 10)
        c.until_all(2, "evicted", 20)

        def up_to_date():
            return "Both sites are up to date" in c.cli("status").said

        def has():
            return len(archive.bundles(1)) == 2 or c.readable(1, CORBEL, "?local=true") == 20

        soon(60, up_to_date)
        if soon(60, has) or not up_to_date():
            return False, f"Corbel's archive has {len(archive.bundles(1))} of run 1's 2 bundles"
        gaps, check = c.cli("gaps", 1, show=2).returncode, c.cli("status", "--check").returncode
        c.cli("run", "list", show=3)
        return True, (
            f"Corbel's stores and archive have none of run 1's 20 frames a minute after `Both sites are up to date`; "
            f"`gaps` exits {gaps}, and `status --check` {check}"
        )


play(case)
