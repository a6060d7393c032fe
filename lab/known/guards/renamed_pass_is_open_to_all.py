"""Only its owner or an admin may control or redo a pass, and the cluster file's passes need the control scope (OWN1, OWN2).
Two runs are taken with the cluster file's pass `calibration`, whose output is the next
run's file. The admin then applies a file in which that pass is
called `gains`. A physicist's token now cancels the unfinished `calibration` of run 2, and distrusts the worker of that of run 1.
The control applies a file that keeps the name."""

import time

from cluster import need
from guards.kit import CONTROL, Site, play


def passes(name):
    return {
        "prompt": {"files": {"gains": "newest:" + name}},
        name: {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
    }


def case():
    with Site() as c:
        c.configure({"fit": {"command": ["sh", "-c", "sleep $((BUTTERFLY_RUN == 1 ? 1 : 60)); echo gains"]}}, passes=passes("calibration"))
        c.take(1, 3)
        c.must("wait", 1, "--pass", "calibration", "--timeout", "60s")
        c.take(2, 3)
        need(c.call("POST", "/runs/2/passes/calibration/cancel", token="physicist")[0] == 403, "the physicist may cancel it from the start")

        c.configure(passes=passes("calibration" if CONTROL else "gains"), pin_share=0.2)
        time.sleep(2)
        cancel = c.cli("pass", "cancel", 2, "calibration", token="physicist").returncode
        worker = c.rows("ridgeway", "calibration")[0]["worker"]
        redo = c.call("PUT", "/runs/1/passes/again", {"redoes": "calibration", "distrusts": worker}, token="physicist")[0]
        c.call("POST", "/runs/1/passes/again/cancel", token="physicist")
        time.sleep(4)
        state, c.run = c.get("/runs/2/passes/calibration").get("state"), 2
        marked = sum(bool(r.get("incomplete")) for r in c.rows("ridgeway"))
        return cancel == 0 or redo == 201, (
            f"the physicist's `pass cancel 2 calibration` exits {cancel}, and that pass is {state}; "
            f"the redo of run 1's gets {redo}, and {marked} of 12 prompt results of run 2 are incomplete"
        )


play(case)
