"""The two sites' archives must differ, even under two names (ARC16), and `verify` checks each site's own (ARC9).
A run is evicted. Corbel's archive is then moved, by mistake to another name of Ridgeway's, and its old one is emptied.
`control` moves it to an empty place."""

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Archive, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 5)
        c.until_all(1, "evicted", 10)
        elsewhere = Archive(c.dir)
        c.config["retention"]["archives"][CORBEL]["url"] = (elsewhere if CONTROL else c.archives[RIDGEWAY]).url.replace(
            "127.0.0.1", "localhost"
        )
        if c.apply("--give-up", "corbel-archive").returncode:
            return False, "the file was refused"
        c.archives[CORBEL].files.clear()
        second = soon(30, lambda: len(elsewhere.bundles(1)) == 2 or c.readable(1, CORBEL, "?local=true") == 10)
        verified, check = c.cli("verify", 1, show=2).returncode, c.cli("status", "--check").returncode
        return not (
            second or verified or check
        ), f"the run is in {2 if second else 1} location(s); `verify` exits {verified}, and `status --check` {check}"


play(case)
