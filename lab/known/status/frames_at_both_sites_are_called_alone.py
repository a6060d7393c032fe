"""DASH1, C10 and the runbook: `Saved frames are in one location only` means that a copy
has gone since they were saved. Four streams send a frame each, and
Corbel is paused with SIGSTOP as soon as the buffers have let them go. That is tried up to
ten times, since Ridgeway's keeper must not yet have heard of them
from Corbel's stores. Ridgeway's verdict is watched for 30 s. With `control` two seconds
pass before the pause. With `kill` Corbel is killed instead.

It then finds out whether B1, B3 and P4 hold for those frames: it looks for their bytes on
Corbel's disks while that is still paused, kills it, destroys
Ridgeway, starts Corbel again, and reads them there.
"""

import random
import signal
import sys
import time

from core.kit import CONTROL, A, B, content, main
from promises.rig import give_up, must, soon
from status.common import Watched, words

SIZE, KILL = 500_000, "kill" in sys.argv


def case():
    with Watched(streams=4) as c:
        c.ok("run", "start", 1)
        buffers = c.pick("readout", "buffer")

        def pinned():
            return sum(c.metric(b, "butterfly_buffer_pinned_bytes") for b in buffers)

        for n in range(10):
            must("all is well", 60, lambda: c.fine("data", "sites") and (not c.sent or c.everywhere()))
            time.sleep(2 + random.random())
            last = [(stream, n) for stream in c.info["streams"]]
            for key in last:
                c.send(*key, SIZE)
            if not any(pinned() == 0 for _ in range(5000)):
                give_up("the buffers keep their pins")
            time.sleep(2 if CONTROL else 0)
            c.stop(c.pick(B)) if KILL else c.signal(c.pick(B), signal.SIGSTOP)
            if soon(8, lambda: c.health().get("saved_alone")) or n == (2 if CONTROL else 9):
                break
            c.up(c.pick(B)) if KILL else c.signal(c.pick(B), signal.SIGCONT)

        seen = [health for _, health in c.watch(30)]
        alone, pins = min(health.get("saved_alone", 0) for health in seen), pinned()
        print("Ridgeway lists these copies:", {key: c.copies(A, key) for key in last})
        files = [p.read_bytes() for store in c.pick(B, "store") for p in c.path(store).rglob("*") if p.is_file()]
        on_disk = sum(any(content((1, *key), SIZE) in file for file in files) for key in last)

        c.stop(c.pick(B))
        c.wipe(c.pick(A))
        c.start(c.pick(B))
        soon(40, lambda: all(c.read(B, key) == 200 for key in last))
        answers = [c.read(B, key) for key in last]
        survived = answers.count(200)
        if set(answers) & {0, 503}:
            give_up(f"Corbel does not say whether it has the frames: {answers}")
        return bool(alone) or survived < len(last), (
            f"for 30 s Ridgeway counted {alone} saved frames as in one location: "
            f"{words(seen[-1]['of']['data'])} The buffers pinned {pins:.0f} bytes. "
            f"Corbel's disks had {on_disk} of the last {len(last)} frames all "
            f"the while, and it served {survived} once Ridgeway was destroyed"
        )


main(case)
