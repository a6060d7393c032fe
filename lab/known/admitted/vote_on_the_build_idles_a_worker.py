"""A result is late only without a ledger, workers or a copy (P17).
After a first run, five of six workers are killed, and the next run opens. All have the
same build, and the last worker must begin within 45 s.
With `long` the script waits for it. With `control` two workers are left."""

import sys
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need
from everyday.common import CONTROL, play
from promises.rig import soon


def case():
    with Small(workers=3) as c:
        c.take(1, 2)
        need(c.wait() == 0, "the first run was not processed")
        c.stop(c.role("worker")[2 if CONTROL else 1 :])
        time.sleep(6)
        c.take(2, 2)
        began = time.monotonic()
        soon(330 if "long" in sys.argv else 45, lambda: c.results(RIDGEWAY))
        waited, results = time.monotonic() - began, len(c.results(RIDGEWAY))
        c.cli("pass", "show", 2, "prompt", show=8)
        return (
            waited > 45,
            f"there were {results} results after {waited:.0f} s; `status --check` exited {c.cli('status', '--check', show=0).returncode}",
        )


play(case)
