"""While archiving is stuck, `status` says how long the site's room will last (docs/runbook.md, ArchiveStuck; DASH5).
Runs are taken at a steady rate, and both archives refuse everything once the stores are 70% full of archived runs.
The forecast that comes with the warning is compared with the time that it then takes. `control` has them refuse from the start."""

import json
import threading
import time

from archive.kit import CONTROL, RIDGEWAY, Site, play, say
from promises.rig import give_up, must

SIZE, PERIOD, LENGTH = 1_100_000, 0.5, 10


def case():
    with Site(store_mb=220) as c:
        stop, failed = threading.Event(), []

        def detector():
            due = time.monotonic()
            try:
                for run in range(1, 40):
                    c.ok("run", "start", run)
                    for n in range(LENGTH):
                        if stop.wait(max((due := due + PERIOD) - time.monotonic(), 0)):
                            return
                        c.send(run, [n], SIZE)
                        c.sent.clear()
                    c.end_run(run, LENGTH)
            except BaseException as failure:
                failed.append(failure)

        def refuse():
            for archive in c.archives.values():
                archive.status = 403

        def verdict():
            health = c.json("status").get("health", {"verdicts": [], "sites": []})
            return [v for v in health["verdicts"] if v["topic"] == "room"], [s for s in health["sites"] if s["name"] == RIDGEWAY]

        if CONTROL:
            refuse()
        thread = threading.Thread(target=detector, daemon=True)
        thread.start()
        must("the stores are 70% full", 150, lambda: c.fill(RIDGEWAY) > 0.7)
        refuse()
        must("the stuck archive is reported", 40, lambda: "stuck" in json.dumps(verdict()[0]))
        (room,), (site,) = verdict()
        fill, began = c.fill(RIDGEWAY), time.monotonic()
        say(f"at {fill:.0%}:", room["headline"] + ".", *(d[:110] for d in room["details"]))
        must("the stores are full", 100, lambda: c.fill(RIDGEWAY) > 0.95 or "are full" in json.dumps(verdict()[0]))
        took = time.monotonic() - began
        stop.set()
        thread.join(60)
        if failed:
            give_up("the detector stopped")
        said, warned = site.get("room_s", 0), site.get("full_s", 0) > 0
        return said > 2 * took or not warned, (
            f"at {fill:.0%} full with the archive stuck, the forecast was {said:.0f} s, "
            f"{'with' if warned else 'without'} the warning of filling stores; they were full in {took:.0f} s"
        )


play(case, own_mounts=True)
