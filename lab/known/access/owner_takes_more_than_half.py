"""An owner with no quota must leave a third of the stores free (bug 7041). The owner begins one pass after another.
`control` discards each."""

import shutil
from functools import partial

from access.common import Site, main, own_mounts, shape, verdict
from cluster import need, until
from everyday.common import CONTROL

OUTPUTS, PASSES = 40, 16


def begins(c: Site, name: str) -> bool:
    return c.begin(name, c.token("physicist")) in (200, 201)


def is_over(c: Site, name: str) -> bool:
    return c.state(name).get("state") in ("complete", "stalled")


def free_share(c: Site) -> float:
    disks = [shutil.disk_usage(node["dir"]) for node in c.nodes if node["role"] == "store"]
    return sum(disk.free for disk in disks) / sum(disk.total for disk in disks)


def play() -> int:
    with Site(["head", "-c", "1000000", "/dev/urandom"], shape(2, 3, 2), lambda text: text, {"store": 200}) as c:
        c.new(1)
        c.send(range(OUTPUTS // 2))
        c.end("ridgeway", OUTPUTS // 2)
        need(c.reaches(OUTPUTS, 120), "the prompt pass did not finish")
        for name in (f"trial-{n}" for n in range(PASSES)):
            until(f"{name} begins", 60, partial(begins, c, name))
            until(f"{name} ends or stalls", 120, partial(is_over, c, name))
            last = c.state(name)
            if CONTROL:
                status = c.call("POST", f"/runs/1/passes/{name}/discard", token="physicist")[0]
                need(status == 200, f"{name} was not discarded")
            if last["state"] == "stalled":
                break
        free = free_share(c)
        return verdict(free < 1 / 3, f"{free:.0%} of 600 MB a site is free, and {name} was {last['state']}")


own_mounts()
main(play)
