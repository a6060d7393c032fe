"""A disaster leaves one store, and the empty machines begin a new cluster before it is back. operations.md's cure is followed.
From then on no gap gets a loss record, so a new run that skips a frame never settles.

control: the survivor is started first, so no new cluster begins."""

import shutil
import time
from signal import SIGTERM

from operators.machines import CONTROL, RW, Ops, must, play


def main():
    with Ops(workers=1, streams=8) as c:
        c.whole_run(1, 3)
        time.sleep(11)
        c.settle()
        c.stop(c.nodes)
        survivors = c.pick(RW, "store")[:1]
        rest = [n for n in c.nodes if n not in survivors]
        c.wipe(rest)
        if not CONTROL:
            saved = c.path(survivors[0]) / "cluster-map"
            before = saved.read_bytes()
            c.up(rest)
            c.ok("run", "start", 9)
            time.sleep(3)
            c.start(survivors)
            must("status names the old disk", 30, lambda: c.says("from before the cluster was wiped"))
            time.sleep(5)
            c.stop(c.nodes, SIGTERM)
            print("the survivor's saved map is untouched:", saved.read_bytes() == before)
            c.wipe(rest)
        c.start(survivors)
        time.sleep(4)
        c.start(rest)
        time.sleep(12)
        members = c.role("ledger")
        c.stop(members, SIGTERM)
        for member in members:
            shutil.rmtree(c.path(member) / "etcd-v2", ignore_errors=True)
        c.start(members)
        must("the ledger is restored", 60, lambda: c.command("ledger", "recover", "--accept-loss").returncode == 0)
        time.sleep(5)
        c.ok("run", "start", 2)
        c.fill(2, [0, 2])
        c.finish(2, 3)
        stuck = c.do("wait", 2, "--timeout", "60s").returncode != 0
        c.verdicts()
        if stuck:
            c.show_apply()
            c.do("wait", 2, "--timeout", "30s")
        return stuck, f"with every machine up, a new run with a gap does not settle: {stuck}"


play(main)
