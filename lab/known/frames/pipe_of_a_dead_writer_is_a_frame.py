"""Part of a frame is never saved as the frame. Here the writer of a pipe into `butterfly
send` dies half way, and the user has vouched for its end."""

import os
import subprocess

from cluster import binary
from frames.common import Lab, main, shape


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        data = os.urandom(1_000_000)
        (c.dir / "frame").write_bytes(data)
        pipeline = '{ head -c 500000 "$1"; exit 1; } | "$2" send 1 s000 --short-last'
        sent = subprocess.run(
            ["sh", "-c", pipeline, "sh", c.dir / "frame", binary()],
            capture_output=True,
            timeout=90,
            env={**os.environ, "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")},
        )
        code = c.put("s000", 0, data)
        return code == 409, f"send exited {sent.returncode} with half of the frame, and the whole frame was then answered {code}"


main(case)
