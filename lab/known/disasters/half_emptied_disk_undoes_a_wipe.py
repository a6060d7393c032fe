"""After a wipe under a new name, a disk that missed it stays out, and no old frame passes for a new one (O15, O16, P7).

Run 1 is taken, and the cluster is wiped by the steps of operations.md. On one store the
emptying stops half way: `owner` is gone, and `data/` is not.
The new cluster then takes its own run 1. With `late`, that store's other small files are gone too but for its secret, and it starts
after the new cluster has been founded. With `control` the emptying never began on that store."""

import sys
import time
from signal import SIGTERM

from cluster import SITES
from disasters.kit import RIDGEWAY, Site
from operators.kit import CONTROL, content, play
from promises.rig import give_up, must, soon

LATE = "late" in sys.argv[1:]


def main():
    with Site(workers=1, programs={"prompt": ["cat"]}) as c:
        c.whole_run(1, 4)
        c.settle()
        c.stop(c.nodes, SIGTERM)
        c.config["name"] = "physics"
        c.write_config()
        c.install(c.nodes)
        missed = max(c.pick(RIDGEWAY, "store"), key=lambda n: sum(f.read_bytes().count(b"<run 1") for f in (c.path(n) / "data").iterdir()))
        others, disk = [n for n in c.nodes if n is not missed], c.path(missed)
        c.wipe(others)
        if not CONTROL:
            for file in [disk / "owner", *([disk / "cluster-map", *disk.glob("log*")] if LATE else [])]:
                file.unlink()
        if LATE:
            c.up(others)
            time.sleep(3)
        c.start([missed] if LATE else c.nodes)
        must("the buffers are ready", 60, lambda: c.ready(c.role("buffer")))
        soon(20, lambda: c.ready(others))
        time.sleep(8)

        opened = c.command("run", "start", 1).returncode
        names = [(stream, n) for stream in c.info["streams"] for n in range(4)]
        codes = [c.send(1, stream, n, data=b"physics") for stream, n in names]
        c.command("run", "end", 1, "--frames", 4)
        waited = c.command("wait", 1, "--timeout", "15s").returncode
        old = {
            site: sum(c.get(site, f"runs/1/streams/{stream}/frames/{n}") == (200, content(1, stream, n)) for stream, n in names)
            for site in SITES
        }
        broken = any(old.values()) or 409 in codes
        if not broken and (opened or waited):
            give_up(f"in the new cluster, run start exited {opened} and wait {waited}")
        return broken, (
            f"in the new cluster, run start exited {opened}, {codes.count(409)} of {len(codes)} new frames got 409, wait exited {waited}, "
            f"verify exited {c.command('verify', 1, '--patience', '3s').returncode}, "
            f"and frames from before the wipe were served as run 1's: {old}; "
            f"status {'asks' if c.says('ledger recover') else 'does not ask'} for `ledger recover`"
        )


play(main)
