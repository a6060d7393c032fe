"""Bug 3565. A purged run's room is freed.
The cluster gets a new secrets directory during a deletion's grace. In the control it is only restarted."""

import shutil
import ssl
from signal import SIGTERM

from archive.kit import Site, play
from everyday.common import CONTROL
from promises.rig import must, soon


def megabytes(c: Site) -> int:
    stores = [c.dir / "c" / node["dir"] for node in c.nodes if node["role"] == "store"]
    return sum(file.stat().st_blocks for store in stores for file in store.rglob("*") if file.exists()) // 2000


def case() -> tuple[bool, str]:
    with Site(archived=(), delete_grace="25s") as c:
        c.take(1, 20, size=1_000_000)
        must("both sites have the frames", 30, lambda: megabytes(c) >= 78)
        c.ok("run", "delete", 1)
        c.stop(c.nodes, SIGTERM)
        if not CONTROL:
            shutil.rmtree(c.dir / "c/secrets")
            c.write_config()
            c.tls = ssl.create_default_context(cafile=c.info["ca"])
        c.start(c.nodes)
        must("the run is purged", 90, lambda: (c.json("runs/1") or {}).get("purged"))
        return not soon(45, lambda: megabytes(c) < 40), f"after the purge, the stores hold {megabytes(c)} MB"


play(case)
