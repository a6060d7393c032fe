"""`wait`, `verify` and `get --pass` exit 3 for a pass in doubt *until* `pass accept-doubt` (SUS8, SUS9).
One frame of run 1 gets two contents, and the doubt is accepted as `wait` says. `wait` then exits 0, but `get --pass` and `file get` exit 3
for good, and name no cure. With `control` no frame has two contents."""

import time

from clients.kit import shape, two_contents
from everyday.common import CONTROL, C, play


def case():
    with C(shape=shape()) as c:
        if CONTROL:
            c.take(1, 3)
        else:
            two_contents(c)
            c.must("pass accept-doubt 1 prompt")
        c.must("wait 1 --timeout 5s")
        time.sleep(5)
        lines = ["get 1 --pass prompt --dir outputs", "get 1 s000 0-2 --pass prompt", "file get runs/1/passes/prompt/streams/s000/frames/0"]
        got = [c.cli(line, show=0) for line in lines]
        return any(r.returncode for r in got), f"`wait` exits 0, and the three fetches exit {[r.returncode for r in got]}: {got[0].last}"


play(case)
