"""A pass recalls what it needs by itself (docs/archive.md, ARC7).
Two runs, each a fifth of the stores, are evicted, and one stream of each is recalled, as the manual's example does.
A pass whose tasks read both streams is then begun over each. `control` recalls nothing first."""

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from promises.rig import soon


def case():
    with Site(store_mb=130, retention={"evict_above": 0}, programs={"count": ["wc", "-c"]}) as c:
        for run in (1, 2):
            c.ok("run", "start", run)
            c.send(run, range(20), 2_200_000, ["s000"])
            c.send(run, range(20), 100_000, ["s001"])
            c.end_run(run, 20)
            c.ok("wait", run, "--timeout", "100s")
        for run in (1, 2):
            c.until_all(run, "evicted", 40)
        for run in () if CONTROL else (1, 2):
            c.ok("run", "recall", run, "--streams", "s000", "--timeout", "60s")
        c.stop(c.pick(RIDGEWAY, "worker") + c.pick(CORBEL, "worker"))  # so that both passes begin before either is done
        for run in (1, 2):
            c.ok("reprocess", run, "both", "--program", "count", "--group", "all=*")
        c.start(c.pick(RIDGEWAY, "worker") + c.pick(CORBEL, "worker"))

        def done():
            return sum(c.json(f"runs/{run}/passes/both").get("done", 0) for run in (1, 2))

        soon(60, lambda: done() == 40)
        c.cli("pass", "show", 2, "both", show=8)
        return (
            done() < 40,
            (
                f"{done()} of 40 tasks have results within 60 s; the stores are {c.fill(RIDGEWAY):.0%} "
                f"full, and `status --check` exits {c.cli('status', '--check').returncode}"
            ),
        )


play(case, own_mounts=True)
