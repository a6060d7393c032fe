"""A flush returns only once a frame is on two machines, or has been in a buffer for two
seconds; if that buffer dies first, the frame is sent
again (SB4, SB5, SB9, C1). A stream has no standby. Its buffer acknowledges a frame of 50 MB, loses its disk within a second, and is back
in 6 s. The flush takes its silence for "still there", and reports success for a frame
that is nowhere. With `control` the stream has a standby.
With `python`, the Python Sender takes the place of `butterfly send`. It needs root."""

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
    with C(["wc", "-c"], shape(buffers=2 if CONTROL else 1, rate="40MB/s", seconds=20)) as c:
        own = [node for node in c.role("buffer") if node["addr"] in c.info["streams"]["s000"]]
        c.restart(own, group=SLOW_GID)
        slow_link(400)  # so the copies to the sites take a second or two
        c.must("run start 1 --streams s000")
        file, data = c.dir / "frame", os.urandom(50_000_000)
        file.write_bytes(data)
        question = json.dumps([{"frame": 0, "checksum": xxhash.xxh3_128_hexdigest(data)}]).encode()
        argv = [sys.executable, "-B", "-c", READOUT, file] if "python" in sys.argv else [binary(), "send", "1", "s000", file]
        with subprocess.Popen(
            argv,
            env={**os.environ, "BUTTERFLY_CONNECT": c.connect, "PYTHONPATH": SOURCE},
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ) as sender:
            limit = time.monotonic() + 20
            while b"here" not in c.http("POST", f"{c.info['streams']['s000']}/v1/runs/1/streams/s000/copies", question)[1]:
                need(time.monotonic() < limit, "the frame was never seen in its buffer alone")
                time.sleep(0.02)
            time.sleep(0.2)
            c.wipe(own)
            time.sleep(4.5)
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
