"""DISK8, DISK2 and FND12: a damaged log is rebuilt from the data files, and a frame that
may be on a disk is not called destroyed. A buffer acknowledges
120 frames while the stores are away, and restarts with one bad block in its log, on a
filesystem that something else has filled. The stores return, the
filesystem is cleared, and the buffer restarts again. With `control` the filesystem is not filled. It needs root.
"""

import os
import signal
import time

from core.kit import CONTROL, A, B, Site, content, main, own_mounts
from promises.rig import soon

FRAMES, SIZE = 120, 20_000


def case():
    with Site(streams=1, buffers=1) as c:
        buffer, stores = c.owner("s000"), c.pick(A, "store") + c.pick(B, "store")
        c.wipe([buffer])
        c.mount(c.path(buffer), "-t", "tmpfs", "-o", "size=160m", "tmpfs")
        c.up([buffer])
        c.ok("run", "start", 1)
        c.stop(stores)
        for n in range(FRAMES):
            c.send("s000", n, SIZE)
        time.sleep(2)
        c.stop([buffer])

        with open(c.path(buffer) / "log", "r+b") as log:
            written = len(log.read().rstrip(b"\0"))
            log.seek(written // 2 // 4096 * 4096)
            log.write(bytes(4096))
        filler, room = c.path(buffer) / "filler", os.statvfs(c.path(buffer))
        with open(filler, "wb") as f:
            os.posix_fallocate(f.fileno(), 0, 1 if CONTROL else room.f_bavail * room.f_bsize)
        c.start([buffer])
        c.up(stores)
        soon(30, lambda: c.everywhere() or any(state.startswith("lost") for state in c.tally(A)))
        on_disk = b"".join(p.read_bytes() for p in (c.path(buffer) / "data").iterdir())
        called_lost = [key for key, state in c.states(A).items() if state == "lost:destroyed" and content((1, *key), SIZE) in on_disk]

        filler.unlink()
        time.sleep(8)
        c.stop([buffer], signal.SIGTERM)
        c.up([buffer])
        soon(30, c.everywhere)
        gone = sum(c.read(A, key) != 200 for key in c.sent)
        return bool(gone or called_lost), (
            f"{len(called_lost)} of {FRAMES} acknowledged frames were recorded as destroyed while intact on the buffer's disk; "
            f"after room was made and the buffer restarted, {gone} are gone for good: {c.tally(A)}"
        )


own_mounts()
main(case)
