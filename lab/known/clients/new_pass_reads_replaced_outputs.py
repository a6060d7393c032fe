"""Once a redo is whole, its pass is whole and readers get the replacement (SUS11, PASS3, PASS5). A new pass does not.
A frame comes late, its task is redone, and `wait` exits 0. A merge that begins only now
is given the old, incomplete output, so it is incomplete from birth.
So is every further pass over that input. With `control` no frame is late."""

import time

from clients.kit import shape
from cluster import SITES, need, until
from everyday.common import CONTROL, C, play


def case():
    with C(["sh", "-c", "cat $BUTTERFLY_INPUT"], shape()) as c:

        def send(numbers):
            c.frames(1, numbers, streams=["s000"], data=lambda _, n: b"%d" % n)

        c.must("run start 1 --span 4 --streams s000")
        send([n for n in range(8) if CONTROL or n != 2])
        c.must("run end 1 --frames 8")
        c.must("wait 1")
        if not CONTROL:
            send([2])
            until("the result awaits a redo", 30, lambda: any(row.get("redo") for row in c.rows("ridgeway")))
            c.must(
                next(row["redo"] for row in c.rows("ridgeway") if row.get("redo")).removeprefix("butterfly ").replace("NEW-PASS", "again")
            )
            c.must("wait 1 --pass again")
        for site in SITES:
            c.must(f"wait 1 --site {site}")
        c.must("reprocess 1 merged --input prompt --span 0")
        c.cli("wait 1 --pass merged --timeout 60s", show=0)
        time.sleep(10)  # in case it is redone unasked
        waited, got = c.cli("wait 1 --pass merged --timeout 60s"), c.cli("get 1 s000 0 --pass merged", show=0)
        need(got.stdout, got.said)
        return (
            waited.returncode != 0 or got.stdout != "01234567",
            f"the input pass is whole; a new merge of it has the frames {got.stdout}, and `wait` exits {waited.returncode}",
        )


play(case)
