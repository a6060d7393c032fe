"""PAR3: two parities take 1.3 to 1.6 bytes of disk and of link for each byte of frames.
Corbel is dark. Each buffer has one stream, with a period of six seconds. So each frame is
a group by itself, and gets two parities of its own size.
The control sends the same bytes as one frame a second.
"""

import os
import time

from history.kit import CONTROL, Farm, play
from promises.rig import give_up, must

RATE, SECONDS, PERIOD = 200_000, 24, 1 if CONTROL else 6


def case():
    with Farm(stores=7, workers=1, hold="two_parities", pin_share=0.001) as c:
        c.ok("run", "start", 1, "--period", f"{PERIOD}s")
        c.stop(c.pick("corbel"))
        for n in range(SECONDS // PERIOD):
            if {c.put(stream, n, os.urandom(RATE * PERIOD)) for stream in c.info["streams"]} != {201}:
                give_up("a frame was not taken")
            time.sleep(PERIOD)

        def status():
            return c.ask_json("status", "--site", "ridgeway")[0]

        must("all frames are held", 30, lambda: status()["runs"][0]["held"] == 2 * SECONDS // PERIOD)
        time.sleep(2)
        disk, link = (
            sum(n[key] for n in status()["nodes"] if n["location"] == "ridgeway") / (2 * RATE * SECONDS)
            for key in ("used_bytes", "live_bytes")
        )
        return link > 1.61, f"each byte of frames took {link:.2f} bytes of link, and {disk:.2f} of disk"


play(case)
