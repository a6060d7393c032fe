"""Bug 406. With default settings, one token must not take the room that everybody's later passes share, which ends at 85%.
A physicist begins passes under eight names, whose outputs would need more than the stores have. `control` begins only one."""

from archive.kit import CONTROL, RIDGEWAY, Site, play
from cluster import SITES, need
from promises.rig import soon


def make_outputs(c: Site, token: str) -> int:
    """Returns the number of results once it has stopped growing."""
    names = [f"trial-{n}" for n in range(1 if CONTROL else 8)]
    for name in names:
        c.begin(name, token=token, program="large")

    def count() -> int:
        return sum(len(c.rows(RIDGEWAY, name)) for name in names)

    made = 0
    while soon(20, lambda made=made: count() > made):
        made = count()
    return made


def case() -> tuple[bool, str]:
    with Site(archived=(), store_mb=64, programs={"large": ["head", "-c", "1000000", "/dev/urandom"]}) as c:
        c.take(1, 40)
        added = make_outputs(c, (c.dir / "c/secrets/tokens/physicist").read_text().strip())
        need(added, "the physicist got no outputs at all")
        filled = soon(20, lambda: max(map(c.fill, SITES)) > 0.8)
        return filled, f"one token's {added} outputs filled the sites' stores to " + " and ".join(f"{c.fill(s):.0%}" for s in SITES)


play(case, own_mounts=True)
