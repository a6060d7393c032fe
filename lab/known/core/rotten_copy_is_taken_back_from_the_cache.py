"""DISK6 and RUN14: a corrupt copy is set aside and replaced unasked, and leaves
`damaged/` only if it verifies again. A byte of each of 200 saved
frames of 20 kB rots on the device under one store. `butterfly verify` finds them all, and
says to verify again once nothing is owed. That second
`verify` should find none. It is a race with repair, so it is played up to five times.
With `control` the frames have 70 kB. It needs root and /dev/fuse.
"""

import os
import re
import time

from core.kit import CONTROL, A, Site, main, own_mounts
from frames.device import Device
from promises.rig import give_up, must

SIZE, FRAMES = 70_000 if CONTROL else 20_000, 200
MARK = os.urandom(16)


def differences(c):
    done = c.command("verify", 1)
    found = re.search(r"has (\d+) difference", done.stderr)
    if done.returncode and not found:
        give_up(f"verify exited {done.returncode}: {done.stderr}")
    return int(found[1]) if found else 0


def case():
    with Site(stores=1, streams=1, buffers=1, workers=1, slots=8) as c:
        store = c.node(f"{A}-store-0")
        c.wipe([store])
        c.path(store).mkdir()
        device = Device(c.dir, c.path(store), size=300 << 20)
        try:
            c.up([store])
            c.ok("run", "start", 1)
            for n in range(FRAMES):
                c.sent["s000", n] = None
                if c.offer("s000", n, os.urandom(100) + MARK + os.urandom(SIZE - 116))[0] != 201:
                    give_up("a frame was not taken")
            must("both sites have every frame", 60, c.everywhere)
            c.ok("run", "end", 1, "--frames", FRAMES)
            c.ok("wait", 1)
            for play in range(1, 6):  # noqa: B007, the verdict names the last
                time.sleep(3)
                at = 0
                while (at := device.bytes.find(MARK, at)) >= 0:
                    device.bytes[at] ^= 1
                if not (first := differences(c)):
                    give_up("verify found nothing")
                time.sleep(6)
                must("status says that both sites are up to date", 60, lambda: "Both sites are up to date" in c.status())
                if second := differences(c):
                    break
            return second > 0, (
                f"in play {play}, verify found {first} corrupt copies; the store "
                f"has taken {c.log(store).count('is taken back')} back as sound; "
                f"with both sites up to date, a second verify finds {second} still corrupt"
            )
        finally:
            c.stop([store])
            device.close()


own_mounts()
main(case)
