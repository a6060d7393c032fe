"""DISK6: a store rereads all that it has within `scrub_period`, and replaces what has rotted. Twenty frames of 20 kB are saved, and a byte
of each then rots on the device under one store. After five scrub periods the other site is destroyed, and that store's machine reboots.
With `control` the frames have 200 kB, and all else is the same. It needs root and /dev/fuse.
"""

import time

from core.kit import CONTROL, A, B, Site, content, main, own_mounts
from frames.device import Device, sh
from promises.rig import give_up, must, soon

SIZE, FRAMES, PERIOD = 200_000 if CONTROL else 20_000, 20, 6


def case():
    with Site(stores=1, streams=1, buffers=1, scrub_period=f"{PERIOD}s") as c:
        store = c.node(f"{A}-store-0")
        c.wipe([store])
        c.path(store).mkdir()
        device = Device(c.dir, c.path(store))
        try:
            c.up([store])
            c.ok("run", "start", 1)
            for n in range(FRAMES):
                c.send("s000", n, SIZE)
            must("both sites have every frame", 60, c.everywhere)
            must("the buffer has let them go", 30, lambda: all(len(c.copies(A, key)) == 2 for key in c.sent))
            time.sleep(3)
            for n in range(FRAMES):
                at = device.bytes.find(content((1, "s000", n), SIZE)[9000:9016])
                if at < 0:
                    give_up("a frame is not on the device")
                device.bytes[at] ^= 1
            time.sleep(5 * PERIOD)
            found = len(list((c.path(store) / "damaged").iterdir()))
            said = c.status()
            if "Both sites are up to date" not in said:
                give_up("the sites are not up to date:\n" + said)

            c.wipe(c.pick(B))
            c.stop([store])
            sh("umount", c.path(store))
            sh("mount", device.loop, c.path(store))
            c.up([store, *c.pick(B)])
            soon(40, lambda: c.everywhere() or any(state.startswith("lost") for state in c.tally(A)))
            time.sleep(8)
            unread = sum(c.read(A, key) != 200 for key in c.sent)
            return unread > 0, (
                f"after five scrub periods {found} of {FRAMES} rotten copies had been found; "
                f"after the other site's loss {unread} saved frames cannot be read, and the catalog says {c.tally(A)}"
            )
        finally:
            c.stop([store])
            device.close()


own_mounts()
main(case)
