"""DASH1 and docs/dashboard.md: the readout's alarm means that throttling is forecast, or
happening. Run 1 has some frames refused while the stores are away,
and is then ended and processed. Three sound runs follow. With every buffer empty and nothing being sent, one store of each site is killed.
With `control` run 1 has no frame refused.
"""

import time

from cluster import SITES
from core.kit import CONTROL, content, main
from promises.rig import give_up, must
from status.common import Watched, words

FRAMES, SIZE = 60, 200_000


def case():
    with Watched(streams=1, buffers=1, workers=1, capacity="10MB") as c:
        c.ok("run", "start", 1)
        c.stop(c.stores())
        codes = [c.offer("s000", n, content(n, 1000 if CONTROL else SIZE))[0] for n in range(FRAMES)]
        if set(codes) != ({201} if CONTROL else {201, 503}):
            give_up(f"the frames were answered {codes}")
        c.up(c.stores())
        must("run 1 ends", 60, lambda: c.command("run", "end", 1, "--frames", FRAMES).returncode == 0)
        c.ok("wait", 1)
        for run in (2, 3, 4):
            c.take_run(run, 5)
            c.ok("wait", run)
        time.sleep(20)  # the outputs' extra copies go
        must("the readout has room, and the sites are up to date", 60, lambda: c.fine("readout", "sites"))

        c.stop([c.node(f"{site}-store-1") for site in SITES])
        alarms, exits = [], None
        for at, health in c.watch(25):
            if health["of"]["readout"]["headline"] == "The readout is throttled":
                alarms.append((at, health["of"]["readout"]))
                exits = exits or c.check().returncode
        if not alarms:
            return False, f"run 1 had {codes.count(503)} frames refused, and the readout raised no alarm when two stores were killed"
        return True, (
            f"with nothing being sent, and {codes.count(503)} frames refused three runs ago, `status --check` exits {exits}, "
            f"and for {alarms[-1][0] - alarms[0][0]:.0f} s the verdict is {words(alarms[0][1])}"
        )


main(case)
