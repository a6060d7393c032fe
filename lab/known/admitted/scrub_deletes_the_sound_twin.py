"""A store rereads its copies, and deletes one only when it is needless (DISK6, LINK4).
A store's first disk is away for a while, so its ten frames of 20 kB get new copies on the
second. A byte of each rots on the first, which then returns.
After the scrubber's rounds the store must still have a sound copy of each. With `control` they have 200 kB. It needs root and /dev/fuse."""

import os
import sys
import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from frames.device import Device, sh
from promises.rig import soon

SIZE = 200_000 if CONTROL else 20_000


def case():
    if not os.environ.get("OWN_MOUNTS"):
        need(os.geteuid() == 0, "this needs root")
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    with Small(stores=1, streams=1, buffers=1, scrub_period="6s") as c:
        store = c.pick(RIDGEWAY, "store")
        first, second = (c.dir / "c" / store[0]["dir"] / name for name in "ab")

        def restart_with(*disks):
            c.stop(store)
            store[0]["line"]["disks"] = [disk.name for disk in disks]
            c.write_config()
            c.start(store)
            until("the store is ready", 60, lambda: c.ready(store))

        def here():
            return sum(c.ask(RIDGEWAY, "GET", f"/streams/s000/frames/{n}?local=true") == (200, body) for (_, _, n), body in c.sent.items())

        c.wipe(store)
        first.mkdir(parents=True), second.mkdir()
        device = Device(c.dir, first)
        try:
            restart_with(first)
            c.take(1, 10, data=lambda *_: os.urandom(SIZE))
            c.must("gaps", 1)
            need(c.wait() == 0 and soon(20, lambda: here() == 10), "the frames are not at Ridgeway")
            restart_with(second)
            until("the second disk has new copies", 60, lambda: here() == 10)
            for body in c.sent.values():
                need((at := device.bytes.find(body[9000:9016])) >= 0, "a frame is not on the device")
                device.bytes[at] ^= 1
            restart_with(first, second)
            time.sleep(20)
            c.stop(c.pick(CORBEL, "store") + store)  # so that repair hides nothing
            sh("umount", first), sh("mount", device.loop, first)  # as a reboot does
            restart_with(first, second)
            soon(20, lambda: here() == 10)
            return here() < 10, f"of 10 frames that had a sound copy on its second disk, the store can read {here()}"
        finally:
            c.stop(store)
            device.close()


play(case)
