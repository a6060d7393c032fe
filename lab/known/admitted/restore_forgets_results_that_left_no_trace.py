"""Bug 810. `ledger recover` brings back every result that was shown, or refuses (L6, FND12, B5).
While Corbel and one of Ridgeway's three stores are down, Ridgeway shows ten results, whose backups and outputs are on the other two.
The ledger is then lost, Ridgeway's keeper loses its disk, and of those two stores one comes back empty and one with an old disk.
With `control` that one keeps its disk."""

import shutil
import signal
import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import SITES, need, until
from everyday.common import CONTROL, play, run
from promises.rig import soon


def case() -> tuple[bool, str]:
    with Small(stores=3) as c:
        (*stores, third), keepers = c.pick(RIDGEWAY, "store"), c.pick(RIDGEWAY, "keeper")
        c.begin_run(1)
        c.send(range(2))
        until("the first results are shown", 60, lambda: all(len(c.results(site)) == 4 for site in SITES))
        time.sleep(5)
        c.stop([*c.pick(CORBEL), third])
        disk = c.dir / "c" / stores[0]["dir"]
        c.signal(stores[:1], signal.SIGSTOP)
        need(run("cp", "-a", disk, c.dir / "old", show=0).returncode == 0, "the disk was not copied")
        c.signal(stores[:1], signal.SIGCONT)
        time.sleep(3)
        c.send(range(2, 7))
        until("Ridgeway shows the others", 60, lambda: len(c.results(RIDGEWAY)) == 14)
        shown = c.results(RIDGEWAY)
        c.stop(keepers + stores)
        c.wipe(c.role("ledger") + stores[1:] + keepers)
        if not CONTROL:
            shutil.rmtree(disk)
            (c.dir / "old").rename(disk)
        c.start([n for n in c.nodes if n["ended_by_us"]])
        tries = []
        if not soon(45, lambda: tries.append(c.cli("ledger", "recover", show=0)) or tries[-1].returncode == 0):
            need("results may be missing" in tries[-1].said, "the restore failed for another reason: " + tries[-1].last)
            return False, "the restore was refused: " + tries[-1].last
        c.end_run(7)
        until("every frame has a result again", 120, lambda: len(c.results(RIDGEWAY)) == 14)
        second = sum(result != shown[key] for key, result in c.results(RIDGEWAY).items())
        return second > 0, f"`ledger recover` exited 0, and {second} of 14 frames then had a second result"


play(case)
