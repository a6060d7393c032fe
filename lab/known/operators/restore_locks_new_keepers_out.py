"""4161: the ledger, the secrets and the keepers' machines are lost. The file lists new keepers, and every store is up.

control: the new keepers have the old ones' names."""

import shutil
import ssl
import time
from signal import SIGTERM

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import must, soon


def case():
    with Site(archived=()) as c:
        c.take(1, 3)
        shown = must("results are shown", 30, lambda: c.rows(RIDGEWAY))
        c.stop(c.nodes, SIGTERM)
        stores, members, keepers = ([n for n in c.nodes if n["role"] == role] for role in ("store", "ledger", "keeper"))
        for node in members:
            shutil.rmtree(c.dir / "c" / node["dir"] / "etcd-v2")
        c.wipe(keepers)
        for node in keepers:
            c.nodes.remove(node)
            c.config["nodes"].remove(node["line"])
            c.add(node["location"], "keeper", 0 if CONTROL else 1)
        shutil.rmtree(c.dir / "c/secrets")
        c.write_config()
        c.tls = ssl.create_default_context(cafile=c.info["ca"])
        c.start(c.nodes)
        must("the stores are ready", 60, lambda: c.ready(stores))
        time.sleep(20)
        if c.cli("ledger", "recover", show=3).returncode:
            c.cli("ledger", "recover", "--accept-loss", show=3)
        soon(30, lambda: c.apply().returncode == 0)
        back = soon(30, lambda: c.rows(RIDGEWAY) == shown)
        return not back, f"the results are back: {back}"


play(case)
