"""A site evicts only to its own archive, and an archive with evicted frames is changed only with `--give-up` (ARC2, ARC16, B3).
While both sites read a run back from their archives before evicting it, a file without `retention` is applied, with no
`--give-up`. Either that is refused, or the frames must stay within the cluster's reach.
With `control` the file is applied once they are evicted."""

import threading
import time

from admitted.kit import Archived
from cluster import SITES, need, until
from everyday.common import CONTROL, play


def case():
    with Archived({"evict_above": 0}) as c:
        go, reading = threading.Event(), set()
        for site, a in c.archives.items():
            a.before = lambda method, path, site=site: method == "GET" and path.endswith(".tar") and (reading.add(site) or go.wait(60))
        c.take(1, 10)
        until("both sites read their bundles back", 90, lambda: len(reading) == 2)
        need(c.readable() == 20, "the frames cannot be read to begin with")
        if CONTROL:
            go.set()
            until("the run is evicted", 60, lambda: all(c.count("evicted", site) == 20 for site in SITES))
        del c.config["retention"]
        applied = c.apply().returncode
        time.sleep(2)
        go.set()
        time.sleep(15)
        before = c.readable()
        recall = c.cli("run", "recall", 1, "--timeout", "30s").returncode
        gaps, verify = c.cli("gaps", 1, show=3).returncode, c.cli("verify", 1, show=4).returncode
        c.cli("run", "list"), c.cli("status", "--check", show=40)
        after = c.readable()
        return applied == 0 and after < 20, (
            f"`cluster apply` exited {applied}; then {before} of 20 saved frames could be read, and {after} after `run recall`, "
            f"which exited {recall}; `gaps` exited {gaps} and `verify` {verify}"
        )


play(case)
