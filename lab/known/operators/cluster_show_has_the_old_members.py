"""`cluster show` prints the present cluster file (MAP3).

The ledger grows from three members to five by the four steps of operations.md. What `cluster show` prints is then applied as a dry run.
The control adds a fifth step, `cluster apply` of the new file."""

import json
import shutil
from signal import SIGTERM

from cluster import SITES
from operators.kit import CKSUM, CONTROL, Farm, play
from promises.rig import must, soon


def main():
    with Farm(workers=1, programs={"prompt": CKSUM}) as c:
        c.whole_run(1, 2)
        old = c.role("ledger")
        new = [c.add(site, "ledger", 1, etcd_peer=c.address(), etcd_client=c.address()) for site in SITES]
        c.write_config()
        c.install(c.nodes)
        c.stop(old, SIGTERM)
        for member in old:
            shutil.rmtree(c.path(member) / "etcd-v2")
        c.start(old + new)
        must("the ledger is restored", 60, lambda: c.command("ledger", "recover").returncode == 0)
        for keeper in c.role("keeper"):
            c.stop([keeper], SIGTERM)
            c.up([keeper])
        must("five members serve", 60, lambda: c.says("5 of 5 ledger members serve"))
        if CONTROL:
            c.applied()

        def shown():
            return sum(n["role"] == "ledger" for n in json.loads(c.ok("cluster", "show"))["nodes"])

        soon(10, lambda: shown() == 5)
        (c.dir / "c/shown.yaml").write_text(c.ok("cluster", "show"))
        code, warned = c.command("cluster", "apply", c.dir / "c/shown.yaml", "--dry-run").returncode, c.says("The cluster files differ")
        return (
            shown() != 5 and not warned,
            f"5 members serve, cluster show lists {shown()}, applying that file exits {code}, and status warns: {warned}",
        )


play(main)
