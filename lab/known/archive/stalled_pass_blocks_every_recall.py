"""A pass recalls what it needs by itself (docs/archive.md, ARC7), whatever other people's programs do (docs/fault-model.md).
Five runs pass through stores that keep three, so the first is evicted. A pass with a broken program stalls on the last run.
A sound pass over the first run is then given a minute. `control` leaves the broken pass out."""

import time

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import must


def case():
    with Site(store_mb=130, programs={"broken": ["false"]}) as c:
        for run in range(1, 6):
            c.take(run, 20, size=1_100_000)
        c.until_all(1, "evicted", 40)
        c.until_all(5, "archived", 40)
        if not CONTROL:
            c.ok("reprocess", 5, "mistake", "--program", "broken")
            must("the broken pass stalls", 60, lambda: c.json("runs/5/passes/mistake").get("state") == "stalled")
        c.ok("reprocess", 1, "sound", "--program", "prompt")
        waited = c.cli("wait", 1, "--pass", "sound", "--timeout", "60s", show=2)
        state, fill = c.json("runs/1/passes/sound"), c.fill(RIDGEWAY)
        line = (
            f"the sound pass has {state['done']} of 40 results, is {state['state']}, "
            f"and `wait` exits {waited.returncode}; the stores are {fill:.0%} full"
        )
        if waited.returncode == 0:
            return False, line
        c.cli("pass", "show", 1, "sound", show=8)
        check = c.cli("status", "--check").returncode
        c.ok("pass", "pause", 5, "mistake")
        began = time.monotonic()
        cured = c.cli("wait", 1, "--pass", "sound", "--timeout", "60s").returncode
        return (
            True,
            (
                f"after 60 s {line}, and `status --check` exits {check}; with the other "
                f"pass paused, `wait` exits {cured} in {time.monotonic() - began:.0f} s"
            ),
        )


play(case, own_mounts=True)
