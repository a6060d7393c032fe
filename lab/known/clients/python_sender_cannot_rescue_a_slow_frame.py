"""A sender sends an acknowledged frame again if its buffer dies first, and a slow upload that moves is progress (SB4, SB2, SB9).
On a link of 10 MB/s, a buffer acknowledges a Python Sender's frame of 50 MB, and then loses its disk. The standby is well, but the Sender
gives the whole upload to it 3 s. Its flush then returns with no error, and the frame is lost.
With `control`, `butterfly send` takes the Sender's place. It needs root."""

import json
import os
import subprocess
import sys
import time

from clients.kit import SLOW_GID, SOURCE, own_network, shape, slow_link
from cluster import binary, need
from everyday.common import CONTROL, C, play

READOUT = "import butterfly, sys\nwith butterfly.Client().sender('s000') as sender:\n    sender.send(1, 0, open(sys.argv[1], 'rb').read())"


def case():
    import xxhash

    own_network()
    with C(["wc", "-c"], shape(rate="40MB/s", seconds=20)) as c:
        own = [node for node in c.role("buffer") if node["addr"] in c.info["streams"]["s000"]]
        c.restart(own, group=SLOW_GID)
        slow_link(80)
        c.must("run start 1 --streams s000")
        file, data = c.dir / "frame", os.urandom(50_000_000)
        file.write_bytes(data)
        question = json.dumps([{"frame": 0, "checksum": xxhash.xxh3_128_hexdigest(data)}]).encode()
        argv = [binary(), "send", "1", "s000", file] if CONTROL else [sys.executable, "-B", "-c", READOUT, file]
        with subprocess.Popen(
            argv,
            env={**os.environ, "BUTTERFLY_CONNECT": c.connect, "PYTHONPATH": SOURCE},
            text=True,
            group=SLOW_GID,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ) as sender:
            limit = time.monotonic() + 60
            while b"here" not in c.http("POST", f"{c.info['streams']['s000']}/v1/runs/1/streams/s000/copies", question)[1]:
                need(time.monotonic() < limit, "the frame was never seen in its buffer alone")
                time.sleep(0.02)
            time.sleep(0.2)
            c.wipe(own)
            time.sleep(15)
            c.restart(own)
            said = sender.communicate(timeout=90)[0].strip()
        c.must("run end 1 --frames 1 --force")
        c.must("wait 1 --timeout 60s")
        lost = json.loads(c.cli("wait 1 --json", show=0).stdout)["lost"]
        return (
            sender.returncode == 0 and lost > 0,
            f"{lost} of 1 frames lost; the sender exits {sender.returncode}, and says: {said[-200:] or 'nothing'}",
        )


play(case)
