"""A frame gets one result. The ledger's members come back with older disks, while every
keeper and store that knows of the lost writes is silent."""

import shutil

from cluster import until
from ledger.common import C, verdict, within

with C() as c:
    members, corbel = [n for n in c.nodes if n["role"] == "ledger"], [n for n in c.pick("corbel") if n["role"] != "ledger"]
    c.kill(corbel + members)
    for m in members:
        shutil.copytree(m["dir"], c.dir / "old" / m["name"])
    c.start(members)
    c.emit(range(1))
    until("Ridgeway has every result", 90, lambda: set(c.results("ridgeway")) == set(c.sent))
    first = c.results("ridgeway")

    c.kill(c.pick("ridgeway") + members)
    for m in members:
        shutil.rmtree(m["dir"])
        shutil.copytree(c.dir / "old" / m["name"], m["dir"])
    c.start(members + corbel)
    second = within(60, lambda: any(first[key] != result for key, result in c.results("corbel").items()))
    verdict(second, "Corbel lists " + ("other results than Ridgeway showed" if second else "no second result"))
