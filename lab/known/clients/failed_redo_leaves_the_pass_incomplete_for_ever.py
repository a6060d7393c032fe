"""An incomplete result's `redo` command cures it, and a pass may be whole with failures (PASS5, C4).
A task does without a frame, which then comes late, and is one that the program fails on.
Had it come in time, the task would be `failed`, and the pass whole.
Now each redo ends as a failure, and `wait` exits 3 with the same command again, also after
`accept-failures` and `accept-doubt`. With `control` the bad frame is in time."""

import re

from clients.kit import shape
from cluster import need, until
from everyday.common import CONTROL, C, play


def case():
    with C(["sh", "-c", "! cat $BUTTERFLY_INPUT | grep BAD"], shape()) as c:

        def send(numbers):
            c.frames(1, numbers, streams=["s000"], data=lambda _, n: b"BAD\n" if n == 2 else b"good\n")

        c.must("run start 1 --span 4 --streams s000")
        send([n for n in range(12) if CONTROL or n != 2])
        c.must("run end 1 --frames 12")
        c.must("wait 1 --timeout 90s")
        if CONTROL:
            need(any(row["status"] == "failed" for row in c.rows("ridgeway")), "the program did not fail")
        else:
            send([2])
            until("the result awaits a redo", 30, lambda: c.cli("wait 1", show=0).returncode == 3)
        for n in range(4):
            waited = c.cli("wait 1 --timeout 30s")
            if waited.returncode == 0:
                return False, f"the pass is whole after {n} commands"
            cure = re.search("`butterfly (.*?)`", waited.said)
            need(cure, waited.said)
            c.must(cure[1].replace("NEW-PASS", f"again-{n}"))
            if "NEW-PASS" in cure[1]:
                if c.cli(f"wait 1 --pass again-{n} --timeout 15s").returncode:
                    c.must(f"pass accept-failures 1 again-{n}")
                    c.must(f"wait 1 --pass again-{n} --timeout 60s")
                for action in ("accept-failures", "accept-doubt"):
                    c.cli(f"pass {action} 1 prompt", show=0)
        return True, "4 redos are complete, each with a failure, and `wait` still exits 3 and asks for another"


play(case)
