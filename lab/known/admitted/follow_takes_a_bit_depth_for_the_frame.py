"""`send --follow` sends no file under a guessed number (C2, SB24).
The readout writes frames 0 to 2 as `0_16bit.raw` and so on. The command must refuse them
or number them rightly. With `control` they are `16bit_0.raw`."""

import os
import subprocess
import time

from admitted.kit import RIDGEWAY, Small
from cluster import binary, need
from everyday.common import CONTROL, play


def case():
    with Small(buffers=1, streams=1) as c:
        c.begin_run(1)
        (c.dir / "spool").mkdir()
        follow = subprocess.Popen(
            [binary(), "send", "1", "s000", "--follow", c.dir / "spool"],
            env={**os.environ, "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")},
        )
        for n in range(3):
            (c.dir / "new").write_text(f"frame {n}")
            (c.dir / "new").rename(c.dir / "spool" / (f"16bit_{n}.raw" if CONTROL else f"{n}_16bit.raw"))
            time.sleep(2)
        status = follow.poll()
        follow.kill()
        code, body = c.ask(RIDGEWAY, "GET", "/streams/s000/frames/16")
        need(not CONTROL or len(c.saved(RIDGEWAY)) == 3, "the frames were not sent")
        return (
            code == 200,
            (
                f"frame 16 reads {code} {body[:20]}; the command {'runs on' if status is None else f'exited {status}'}; "
                f"the true frame 16 then gets {c.put('s000', 16, b'frame 16')}"
            ),
        )


play(case)
