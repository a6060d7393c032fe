"""Nodes can be added as docs/operations.md says, and no saved frame goes. Here each site gets two more stores, and Ridgeway a keeper, whose line comes before the old keeper's. Nothing fails.
With the argument `control`, that line comes last."""
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    c.take_run(1, 6)
    c.ok("wait", 1)
    must("both sites are up to date", 60, lambda: "Both sites are up to date" in c.command("status").stdout)
    c.ok("verify", 1)
    old = every(c, "store", "worker", "keeper", "buffer")
    added = [c.add(site, "store", i) for site in SITES for i in (1, 2)] + [c.add("ridgeway", "keeper", 1)]
    if not CONTROL:
        c.config["nodes"].insert(0, c.config["nodes"].pop())
    c.write_config()
    c.start(added)
    must("the new stores are ready", 60, lambda: c.ready(added[:-1]))
    time.sleep(10)
    restart(c, every(c, "ledger"))

    def aside():
        return sorted({path.parent.name for path in (c.dir / "c/data").glob("*/set-aside-*")})

    for node in old:
        c.stop([node])
        c.start([node])
        must(node["name"] + " is ready", 60, lambda: c.ready([node]) or aside())

    def readable():
        return sum(c.ask("corbel", "GET", f"/streams/s000/frames/{n}") == (200, f"run 1 s000 {n}".encode()) for n in range(6))

    time.sleep(10)
    soon(10, lambda: readable() == 6)
    verdict(aside() or readable() < 6, f"{readable()} of 6 saved frames can be read, and these nodes have set all their data aside: {aside()}")
