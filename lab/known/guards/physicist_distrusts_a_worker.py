"""Only an admin may distrust a worker (SUS14), and only the control scope may change a prompt pass (OWN2).
Run 2 is opened with a physicist's calibration as its file, and is processed whole. The
physicist's token then begins a redo of that calibration
with the key `distrusts`, and cancels it. The control sends the same without that key."""

import time

from cluster import need
from guards.kit import CONTROL, Site, play


def case():
    with Site() as c:
        c.configure({"fit": {"command": ["sh", "-c", "sleep 1; echo gains"]}})
        c.take(1, 3)
        c.must("reprocess", 1, "gains", "--program", "fit", "--span", 0, "--group", "all=*", token="physicist")
        c.must("wait", 1, "--pass", "gains", "--timeout", "60s")
        c.take(2, 3, "--file", "gains=1:gains")
        worker = c.rows("ridgeway", "gains")[0]["worker"]
        need(c.cli("redo", worker, token="physicist").returncode == 5, "`butterfly redo` took the physicist's token")
        need(c.call("POST", "/runs/2/passes/prompt/pause", token="physicist")[0] == 403, "the physicist may pause the prompt pass")

        begun = c.call("PUT", "/runs/1/passes/again", {"redoes": "gains", **({} if CONTROL else {"distrusts": worker})}, token="physicist")[
            0
        ]
        c.call("POST", "/runs/1/passes/again/cancel", token="physicist")
        time.sleep(5)
        c.run = 2
        rows = c.rows("ridgeway")
        need(len(rows) == 12, f"run 2 lists {len(rows)} results")
        marked, wait = sum(bool(r.get("incomplete")) for r in rows), c.cli("wait", 2, "--timeout", "5s").returncode
        read = c.call("GET", "/runs/2/passes/prompt/streams/s000/frames/0", token="reader")[0]
        return (
            marked > 0,
            (
                f"the physicist's redo got {begun}; {marked} of 12 prompt results of run 2 "
                f"are incomplete, `wait 2` exits {wait}, and a GET of an output gets {read}"
            ),
        )


play(case)
