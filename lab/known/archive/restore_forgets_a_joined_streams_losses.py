"""A restored run has the losses that the old one had (docs/archive.md).
A stream is added during a run, sends one frame, and loses the last two. The run is restored from its archive.
`control` has that stream send them."""

from archive.kit import CONTROL, RIDGEWAY, Site, play


def case():
    with Site() as c:
        c.ok("run", "start", 1)
        c.send(1, range(4))
        buffer = next(node for node in c.config["nodes"] if node["role"] == "buffer")
        buffer["streams"] = [*buffer["streams"], "added"]
        c.apply().check_returncode()
        c.info["streams"]["added"] = f"https://{buffer['addr']}"
        c.send(1, range(1, 4 if CONTROL else 2), streams=["added"])
        c.end_run(1, 4)
        c.until_all(1, "archived", len(c.sent))
        archive = c.archives[RIDGEWAY]
        c.ok("init", "--cluster", c.dir / "c/cluster.yaml")
        c.ok("run", "restore", 2, *archive.fetch(archive.bundles(1), c.dir / "back"))
        c.ok("wait", 2, "--timeout", "60s")
        old, new = (c.json(f"runs/{run}")["lost"] for run in (1, 2))
        return new != old, f"the run has lost {old} frames, and the restored one {new}"


play(case)
