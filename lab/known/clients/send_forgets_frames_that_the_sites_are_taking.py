"""A sender keeps an acknowledged frame until a second machine has it, unless no site takes frames, and `send` exits 0 only when every frame
is durable (SB4, SB7, C1). Both sites are well, and take frames from the buffer at 50 MB/s each. `send` is given 24 frames of 50 MB at once,
and the buffer loses its disk before the input ends. `send` had forgotten the older frames, sends only the newer again, and exits 0.
With `control` it is given 10 frames, which fit its memory. It needs root, and 5 GB."""

import json
import os
import subprocess
import threading
import time

from clients.kit import SLOW_GID, carried, own_network, shape, slow_link
from cluster import binary, need
from everyday.common import CONTROL, C, play

FRAMES, SIZE = 10 if CONTROL else 24, 50_000_000


def case():
    own_network()
    with C(["wc", "-c"], shape(streams=2, rate="100MB/s", seconds=40)) as c:
        own = [node for node in c.role("buffer") if node["addr"] in c.info["streams"]["s000"]]
        c.restart(own, group=SLOW_GID)
        slow_link(800)
        c.must("run start 1 --streams s000")
        filler = os.urandom(SIZE - 4)
        with subprocess.Popen(
            [binary(), "send", "1", "s000", "--records", "--connect", c.connect],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ) as send:

            def feed():
                for n in range(FRAMES):
                    send.stdin.write(SIZE.to_bytes(4) + n.to_bytes(4) + filler)
                send.stdin.flush()

            feeding = threading.Thread(target=feed, daemon=True)
            feeding.start()
            feeding.join(8)  # a sender may rightly hold its input back
            time.sleep(0.5)
            at_sites = carried() // (2 * SIZE)
            c.wipe(own)
            c.restart(own)
            feeding.join(90)
            said = send.communicate(timeout=90)[0].decode().strip()
        need(at_sites > 0, "the sites were not taking frames")
        c.must(f"run end 1 --frames {FRAMES} --force")
        c.must("wait 1 --timeout 60s")
        lost = json.loads(c.cli("wait 1 --json", show=0).stdout)["lost"]
        return send.returncode == 0 and lost > 0, f"{lost} of {FRAMES} frames are lost, and `send` exits {send.returncode}: {said}"


play(case)
