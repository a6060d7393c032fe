"""`output_bytes` limits the size of an owner's outputs in all runs (docs/passes.md, OWN4). Redos go on, because they mend results.
With a quota of 3 MB, a physicist begins a pass whose outputs would take 40 MB, pauses it
before it has a result, and begins three redos of it,
which have nothing to mend. The control begins three ordinary passes in their place."""

import time

from cluster import need
from guards.kit import CONTROL, Site, play

QUOTA = 3_000_000


def case():
    with Site() as c:
        c.configure(
            {"large": {"command": ["sh", "-c", "cat >/dev/null; sleep 1; head -c 500000 /dev/urandom"]}},
            limits={"token:physicist": {"output_bytes": "3MB"}},
        )
        c.take(1, 20)
        c.must("reprocess", 1, "first", "--program", "large", token="physicist")
        c.must("pass", "pause", 1, "first", token="physicist")
        keys = ["--program", "large"] if CONTROL else ["--redoes", "first"]
        begun = [c.cli("reprocess", 1, f"more-{i}", *keys, token="physicist").returncode for i in range(3)]
        used, end = [0], time.monotonic() + 70
        while time.monotonic() < end and not (len(used) > 10 and used[-1] == used[-8]):
            time.sleep(1)
            used += [o["output_bytes"] for o in c.get("/owners") or []]
        need(len(used) > 1, "no owner is listed")
        first = c.get("/runs/1/passes/first").get("done")
        return (
            used[-1] > 10 * QUOTA,
            f"{begun.count(0)} passes began beside one with {first} results; the owner has {used[-1] / 1e6:.0f} MB of a quota of 3 MB",
        )


play(case)
