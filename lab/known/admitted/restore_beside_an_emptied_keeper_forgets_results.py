"""`ledger recover` brings back every result that was shown, or refuses (L6, FND12, B5).
While Corbel's keeper is down, Ridgeway shows ten results. The ledger is then lost,
Ridgeway's keeper loses its disk, and of the two stores with its backups one
comes back empty and one with an old disk. With `control` that one keeps its disk."""

import shutil
import signal
import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import SITES, need, until
from everyday.common import CONTROL, play, run, say
from promises.rig import soon


def case():
    with Small(stores=3) as c:
        stores, keepers = c.pick(RIDGEWAY, "store"), c.role("keeper")
        c.begin_run(1)
        c.send(range(2))
        until("the first results are shown", 60, lambda: all(len(c.results(site)) == 4 for site in SITES))
        time.sleep(5)
        c.stop(c.pick(CORBEL, "keeper"))
        disk = c.dir / "c" / stores[0]["dir"]
        c.signal(stores[:1], signal.SIGSTOP)
        run("cp", "-a", disk, c.dir / "old", show=0)
        c.signal(stores[:1], signal.SIGCONT)
        time.sleep(3)
        c.send(range(2, 7))
        until("Ridgeway shows the others", 60, lambda: len(c.results(RIDGEWAY)) == 14)
        shown = c.results(RIDGEWAY)
        c.stop(keepers + stores[:2])
        c.wipe(c.role("ledger") + stores[1:2] + c.pick(RIDGEWAY, "keeper"))
        if not CONTROL:
            shutil.rmtree(disk)
            (c.dir / "old").rename(disk)
        c.start(keepers + stores[:2] + c.role("ledger"))
        tries = []
        soon(45, lambda: tries.append(c.cli("ledger", "recover", show=0)) or tries[-1].returncode == 0)
        say(tries[-1].said[-500:])
        if tries[-1].returncode:
            need(not CONTROL, "the restore was refused")
            return False, "the restore was refused: " + tries[-1].last
        c.end_run(7)
        status = c.wait()
        soon(20, lambda: c.cli("verify", 1, show=0).returncode == 0)
        second = sum(result != shown[key] for key, result in c.results(RIDGEWAY).items())
        return (
            second > 0,
            (
                f"`ledger recover` exited 0, and {second} of 14 frames then had a second "
                f"result; `wait` exited {status} and `verify` {c.cli('verify', 1).returncode}"
            ),
        )


play(case)
