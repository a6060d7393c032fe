"""Frames in one location are evicted "only as many streams as bring [the stores] back to" 95% (docs/archive.md).
Corbel has lost its stores, and has no archive. Ridgeway's archive answers nothing for 100 s while its stores are just over 95% full.
`control` has the archive answer after 10 s."""

import time

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play, say
from promises.rig import give_up, must

RUNS, SIZE = (1, 2, 3, 4), 1_100_000


def case():
    with Site(store_mb=100, archived=[RIDGEWAY], capacity="16MB", store_grace="5s") as c:
        for run in RUNS:
            c.take(run, 7, size=SIZE)
        for run in RUNS:
            c.until_all(run, "archived", 14, sites=[RIDGEWAY])
        stores, archive = c.pick(CORBEL, "store"), c.archives[RIDGEWAY]
        c.wipe(stores)
        c.start(stores)  # long enough to show that they are empty
        must("Ridgeway knows that Corbel lacks frames", 30, lambda: all(c.json(f"runs/{run}").get("owed", {}).get(CORBEL) for run in RUNS))
        c.wipe(stores)
        time.sleep(8)
        say("owed:", [c.json(f"runs/{run}")["owed"][CORBEL] for run in RUNS])
        archive.gate.clear()
        if any(c.counts(run, "evicted")[0] for run in RUNS):
            give_up("a run was evicted too early")
        c.ok("run", "start", 5)
        for n in range(60):
            if c.fill(RIDGEWAY) > 0.955:
                break
            c.send(5, [n], SIZE)
            time.sleep(0.3 if c.fill(RIDGEWAY) < 0.8 else 2.5)
        full = c.fill(RIDGEWAY)
        time.sleep(10 if CONTROL else 100)
        archive.gate.set()

        def evicted():
            return [c.counts(run, "evicted")[0] for run in RUNS]

        must("something is evicted", 60, lambda: any(evicted()))
        time.sleep(15)
        return sum(
            evicted()
        ) > 14, f"a stream has 7 frames; the runs have {evicted()} evicted, and the stores went from {full:.0%} to {c.fill(RIDGEWAY):.0%}"


play(case, own_mounts=True)
