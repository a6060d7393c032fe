"""After `butterfly redo WORKER` that worker's results count as incomplete, also in a deleted
run, and a restore brings back what was shown (`redo --help`, L6, PASS5).

Two runs are taken, and the ledger is lost and restored. While run 2 is deleted, the only
worker is stopped, as for bad memory, and distrusted
in that run. It is not revoked. Run 2 is undeleted, and its results are incomplete. The ledger is then lost and restored again.
With `control` the first loss and restore are left out."""

import time

from disasters.kit import RIDGEWAY, Site
from operators.kit import CKSUM, CONTROL, play
from promises.rig import must


def main():
    c = Site(workers=0, programs={"prompt": CKSUM})
    worker = c.add(RIDGEWAY, "worker", 0, slots=2)
    with c:
        c.ok("run", "start", 1)
        for n in range(40):  # so that the first ledger gets further than the second will
            c.fill(1, [n])
            time.sleep(0.15)
        c.finish(1, 40)
        c.ok("wait", 1, "--timeout", "60s")
        c.whole_run(2, 3)
        c.settle()
        if not CONTROL:
            c.lose_ledger()
            c.restored()
        must("run 2 is deleted", 60, lambda: c.command("run", "delete", 2).returncode == 0)
        c.stop([worker])
        c.ok("redo", worker["name"], 2)
        c.ok("run", "undelete", 2)

        def look():
            rows = must("run 2's results are listed", 60, lambda: c.listed(RIDGEWAY, 2))
            return (
                sum(bool(r.get("incomplete")) for r in rows),
                c.get(RIDGEWAY, "runs/2/passes/prompt/streams/s000/frames/0")[0],
                c.command("wait", 2, "--timeout", "5s").returncode,
            )

        must("all six results are incomplete", 30, lambda: look()[0] == 6)
        before = look()
        c.lose_ledger()
        words = c.restored()
        time.sleep(5)
        after = look()
        return after[0] < 6, (
            "before the restore {} of 6 results were incomplete, an output got {} and wait exited {}; ".format(*before)
            + f'after it ("{words}") '
            + "{} are, the output gets {} and wait exits {}".format(*after)
        )


play(main)
