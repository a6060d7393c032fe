"""The wall clock decides nothing, and an edited file either becomes the map or makes `status` say that the files differ (P24, MAP10, A4).

One keeper's clock is a day ahead during a `cluster apply`, and is then put right. The file gets an `archive`, and every node restarts
with it, one at a time. A run that is in no archive is then deleted. The control has a right clock."""

import time
from signal import SIGTERM

from cluster import SITES
from operators.kit import CKSUM, CONTROL, Farm, play
from promises.rig import soon


def main():
    with Farm(workers=1, programs={"prompt": CKSUM}, delete_grace="5s") as c:
        c.whole_run(1, 3)
        keeper = c.node("ridgeway-keeper-0")
        c.set_clock(keeper, 0 if CONTROL else 86400)
        time.sleep(2)
        c.config["scrub_period"] = "20d"
        c.applied("--site", "ridgeway")
        c.set_clock(keeper, 0)
        time.sleep(2)

        c.config["archive"] = {"url": f"https://{c.address()}/raw", "disk_only": True}  # nothing listens there
        c.write_config()
        c.install(c.nodes)
        for role in ("ledger", "store", "worker", "keeper", "buffer"):
            for node in c.role(role):
                c.stop([node], SIGTERM)
                c.up([node])
        c.settle()
        in_map = bool(soon(15, lambda: '"archive"' in c.ok("cluster", "show")))
        time.sleep(4)
        warned = any(c.says("The cluster files differ", site) for site in SITES)
        code = c.command("run", "delete", 1, "--patience", "5s").returncode
        purged = code == 0 and bool(soon(30, lambda: "deleted for good" in c.ok("run", "list")))
        return (
            purged,
            (
                f"the archive is in the map: {in_map}; status warned: {warned}; "
                f"run delete exited {code}; the unarchived run was purged: {purged}"
            ),
        )


play(main)
