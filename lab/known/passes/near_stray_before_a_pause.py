"""A wrong frame number costs no other frame. Here a stream sends one that is ten ahead,
and the detector then pauses for up to 30 s before it goes on.
With --control there is no stray frame."""

import sys

from passes.common import JOIN, Small, await_, verdict, within

with Small({"prompt": JOIN}, {"prompt": {"span": 2}}, streams=1, workers=1) as c:
    c.send(range(2))
    if "--control" not in sys.argv:
        c.send([11])
    within(30, lambda: len(c.rows("ridgeway")) > 1)
    c.send(range(2, 12))
    await_("every task has a result", 60, lambda: len(c.rows("ridgeway")) == 6)
    short = sum(r["missing"] for r in c.rows("ridgeway"))
    verdict(short, f"{short} of 12 frames were left out of their prompt tasks, which were committed before they were sent")
