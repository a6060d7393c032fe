"""`run recall` puts frames back at both sites and exits 0 (ARC6), even if one machine's clock is wrong (docs/fault-model.md).
A run is evicted, Corbel's keeper gets a clock that is 25 hours ahead, and the run is
recalled at Ridgeway. `control` leaves the clock alone."""

import os
import subprocess
import time

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from cluster import SITES, binary


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 10)
        c.until_all(1, "evicted", 20)
        if not CONTROL:
            c.set_clock(c.pick(CORBEL, "keeper")[0], 25 * 3600)
        time.sleep(3)
        try:
            done = subprocess.run(
                [binary(), "run", "recall", "1", "--site", RIDGEWAY],
                env={**os.environ, "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")},
                capture_output=True,
                text=True,
                timeout=90,
            )
            outcome = f"exited {done.returncode}"
        except subprocess.TimeoutExpired as late:
            outcome = f"still waits after 90 s, having said {(late.stderr or b'').decode().strip() or 'nothing'}"
        back = [c.readable(1, site, "?local=true") for site in SITES]
        return outcome != "exited 0" or back != [
            20,
            20,
        ], f"`run recall` {outcome}; of 20 frames, Ridgeway has {back[0]} and Corbel {back[1]}"


play(case)
