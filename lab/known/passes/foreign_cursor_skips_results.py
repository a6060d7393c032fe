"""A cursor is only a count, so one from another run or pass is taken. A script that keeps its last cursor, and goes on to the next run, misses results and gets exit 0.

    (none)   run 2 is followed from the last cursor of run 1, which lies beyond all of its results
    control  run 2 is followed from its own first cursor
"""
from common import *

with Small({"prompt": ["cat"]}, streams=1) as c:
    for c.run, frames in ((1, 6), (2, 4)):
        c.cli(f"run start {c.run}", must=True, lines=0)
        c.send(range(frames))
        c.end("ridgeway", frames)
        c.cli(f"wait {c.run} --timeout 60s", must=True)
    c.run, had = (2, 1) if "control" in sys.argv else (1, 0)
    cursor = c.rows("ridgeway")[0 if had else -1]["cursor"]
    r = c.cli(f"results 2 --follow --json --after {cursor}", lines=0)
    had += len(r.stdout.splitlines())
    verdict(r.returncode == 0 and had != 4, f"the follower exited {r.returncode}, and has had {had} of run 2's 4 results")
