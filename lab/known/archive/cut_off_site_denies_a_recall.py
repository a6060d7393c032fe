"""An evicted frame reads 409 only once neither site has it (ARC3), and a script sees what its last command did (docs/commands.md).
A run is evicted, Ridgeway is cut off, and `run recall` exits 0. A reader who prefers Ridgeway then asks for a frame.
`control` stops Ridgeway's nodes in place of the cut."""

import time

import rig
from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from promises.rig import give_up


def case():
    rig.own_network()
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 5)
        c.until_all(1, "evicted", 10)
        c.stop(c.pick(RIDGEWAY)) if CONTROL else c.cut(RIDGEWAY)
        time.sleep(12)
        if c.cli("run", "recall", 1, "--timeout", "60s", "--site", CORBEL, show=2).returncode or c.readable(1, CORBEL) != 10:
            give_up("Corbel did not recall the run")
        code, got = c.read(1, "s000", 2)[0], c.cli("get", 1, "s000", 2, "--dir", c.dir / "got", "--site", RIDGEWAY, show=1)
        return (
            code == 409 or got.returncode != 0,
            f"after `run recall` exited 0, Ridgeway answers {code or 'nothing'}, and `get --site ridgeway` exits {got.returncode}",
        )


play(case)
