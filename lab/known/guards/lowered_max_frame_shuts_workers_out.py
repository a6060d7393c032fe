"""`cluster apply` changes settings during a run with no restart (MAP2), and each saved
frame gets its result if a site has workers (B6, P17).
While a later pass's tasks are making outputs of 2 MB, the admin lowers `max_frame` to 1
MB, and then cancels that pass. A run of small frames follows.
Keepers refuse every heartbeat that still has the report of such an output, and only an
answer would make the worker drop it. The control lowers it to 3 MB."""

import re
import time

from cluster import until
from guards.kit import CONTROL, Site, play


def case():
    with Site() as c:
        c.configure({"large": {"command": ["sh", "-c", "cat >/dev/null; sleep 8; head -c 2000000 /dev/urandom"]}})
        c.take(1, 4)
        c.must("reprocess", 1, "large", "--program", "large", token="physicist")

        def workers():
            return sum(site["workers"] for site in c.get("/status").get("workers", {}).values())

        until("every worker is busy", 60, lambda: sum(site["busy"] for site in c.get("/status").get("workers", {}).values()) >= 7)
        c.configure(max_frame="3MB" if CONTROL else "1MB")
        time.sleep(12)
        c.must("pass", "cancel", 1, "large")
        c.take(2, 3, wait=False)
        wait = c.cli("wait", 2, "--timeout", "45s").returncode
        done, alive = c.get("/runs/2/passes/prompt").get("done"), sum(c.ours(w) for w in c.role("worker"))
        why = re.findall(r'"lost the keeper".*"error":"(.*?)"', c.log(c.role("worker")[0]))
        return (
            workers() < 4 or wait != 0,
            f"{alive} workers run, and keepers know {workers()}; run 2 has {done} of 12 results, and `wait` exits {wait} {why[-1:]}",
        )


play(case)
