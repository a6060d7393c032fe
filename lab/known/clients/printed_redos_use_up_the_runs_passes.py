"""An incomplete result's `redo` command cures it (PASS5), also with the brief's 240 streams (B15).
A physicist's pass has a task for each stream. The run's end is corrected, so all are
incomplete. Each printed command redoes one stream, in a new pass.
At the run's 100th pass the commands are refused. The pass is still incomplete, and no physicist can ever begin another pass over that run.
With `control` the run has 8 streams. It takes some minutes."""

import re

from clients.kit import shape
from cluster import need, until
from everyday.common import CONTROL, C, play, say

STREAMS = 8 if CONTROL else 240


def case():
    with C(["cksum"], shape(streams=STREAMS)) as c:

        def physicist(line):
            return c.cli(line, show=0, BEARER_TOKEN=c.token("physicist"))

        c.must("run start 1")
        c.frames(1, range(2), data=lambda *_: b"bytes")
        c.must("run end 1 --frames 2")
        need(physicist("reprocess 1 sums --span 0").returncode == 0, "the pass did not begin")
        c.must("wait 1 --pass sums")
        c.must("run end 1 --frames 1 --force")
        until("the pass is incomplete", 30, lambda: "NEW-PASS" in physicist("wait 1 --pass sums").said)
        for n in range(STREAMS + 10):
            waited = physicist("wait 1 --pass sums --timeout 60s")
            if waited.returncode == 0:
                return False, f"{n} printed commands made the pass whole"
            cure = re.search("run `butterfly (reprocess .*?)`", waited.said)
            need(cure, waited.said)
            if (begun := physicist(cure[1].replace("NEW-PASS", f"again-{n}"))).returncode:
                need(begun.returncode != 7, begun.said)
                left = sum(bool(row.get("redo")) for row in c.rows("ridgeway", "sums"))
                say(cure[1], "->", begun.said)
                return (
                    True,
                    (
                        f"after {n} printed commands the next exits {begun.returncode}, with {left} of {STREAMS} "
                        f"results incomplete; any other `reprocess` exits {physicist('reprocess 1 other').returncode}"
                    ),
                )
            need(physicist(f"wait 1 --pass again-{n} --timeout 60s").returncode == 0, "a redo did not finish")
        need(False, "the pass never became whole")


play(case)
