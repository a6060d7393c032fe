"""Archiving that is stuck warns, with its cause, and resumes by itself (ARC17).
Ridgeway's archive never answers one HEAD, and answers all else. Within two minutes the
run must be archived, or `status` must warn. With `long` the
script waits seven minutes for either. With `control` the request is answered."""

import sys
import time

from admitted.kit import RIDGEWAY, Archived
from cluster import need
from everyday.common import CONTROL, play
from promises.rig import soon


def case():
    with Archived({}) as c:
        swallowed = []
        c.archives[RIDGEWAY].before = lambda method, path: (
            not CONTROL and method == "HEAD" and path.endswith(".tar") and not swallowed and (swallowed.append(path) or time.sleep(600))
        )
        c.take(1, 3)
        c.take(2, 3)
        need(CONTROL or soon(60, lambda: swallowed), "the archive was not asked")
        began, warned = time.monotonic(), []

        def archived():
            if not warned and "rchiv" in c.cli("status", show=0).said.replace(", archived", "").partition("RUN ")[0]:
                warned.append(round(time.monotonic() - began))
            return time.sleep(2) or c.count("archived", RIDGEWAY) == 6

        done = soon(390 if "long" in sys.argv else 120, archived)
        waited = time.monotonic() - began
        return waited > 120 and not (
            warned and warned[0] < 120
        ), f"after {waited:.0f} s the next run {'is' if done else 'is not'} archived; `status` first spoke of it after {warned} s"


play(case)
