"""B8, DASH1 and docs/dashboard.md: the readout's verdict is an alarm while throttling is
happening, and says what to do. Two `butterfly send --records`,
with their default wait for room, are each given a frame a second. All stores are killed, so the buffers fill and hold the senders up.
With `control` the stores are killed too, but the buffers are large enough not to fill.
"""

import subprocess
import threading

from cluster import binary
from core.kit import CONTROL, A, content, main
from promises.rig import must
from status.common import Watched, words

SIZE = 500_000


def feed(sender, stream, over):
    try:
        for n in range(1000):
            sender.stdin.write(SIZE.to_bytes(4, "big") + content((stream, n), SIZE))
            sender.stdin.flush()
            if over.wait(1):
                return
    except OSError:
        pass


def case():
    with Watched(workers=1, capacity="64MB" if CONTROL else "8MB") as c:
        c.ok("run", "start", 1)
        senders, over, seen, blamed, before = [], threading.Event(), [], [], 0
        try:
            for stream in c.info["streams"]:
                senders.append(
                    subprocess.Popen(
                        [binary(), "send", "1", stream, "--records", "--connect", c.dir / "c/cluster.json"],
                        stdin=subprocess.PIPE,
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                )
                threading.Thread(target=feed, args=(senders[-1], stream, over), daemon=True).start()
            must("frames are being saved", 30, lambda: c.tally(A).get("saved", 0) >= 10)
            c.stop(c.stores())
            for at, health in c.watch(60):
                verdict = health["of"]["readout"]
                if not seen or seen[-1] != verdict["headline"]:
                    seen.append(verdict["headline"])
                    print(f"{at:3.0f} s: {words(verdict)}")
                if verdict["headline"] in ("The detector is silent", "Some streams are silent") and all(s.poll() is None for s in senders):
                    blamed.append((at - before, verdict))
                before = at
        finally:
            over.set()
            for sender in senders:
                sender.kill()
                sender.wait()
        if not blamed:
            return False, f"the detector was never called silent: {seen}"
        return (
            True,
            (
                f"for {sum(lasted for lasted, _ in blamed):.0f} s of a minute, while both "
                f"senders waited for room, the readout's verdict was {words(blamed[-1][1])}"
            ),
        )


main(case)
