"""An archive with evicted frames gets another `url` only with `--give-up SITE-archive` (docs/archive.md, ARC16).
A run is evicted. Both urls are then mistyped in the cluster file, and the keepers are restarted in turn. `control` applies that file."""

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from promises.rig import must, soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 5)
        c.until_all(1, "evicted", 10)
        for settings in c.config["retention"]["archives"].values():
            settings["url"] += "/typo"
        c.write_config()
        if CONTROL:
            c.cli("cluster", "apply", c.dir / "c/cluster.yaml", show=1)
        for keeper in [] if CONTROL else c.pick(RIDGEWAY, "keeper") + c.pick(CORBEL, "keeper"):
            c.stop([keeper])
            c.start([keeper])
            must("the keeper is ready", 60, lambda keeper=keeper: c.ready([keeper]))
        moved = soon(25, lambda: "/typo" in c.cli("cluster", "show").stdout)
        vanished = soon(20 if moved else 0, lambda: c.json("runs/1").get("vanished") == 10)
        return (
            bool(moved),
            (
                f"the map {'has' if moved else 'lacks'} the new urls, and "
                f"{10 if vanished else 0} of 10 frames are in no archive that the cluster knows"
            ),
        )


play(case)
