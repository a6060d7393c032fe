"""A slow upload that still moves is progress, and no frame is refused while the sites could take it (SB2, W5, P1).
A Python readout closes a frame of 20 MB each second, on a link that carries 30 MB a second. Its first four frames come at once, as after
a short pause. The Sender then breaks off every upload that lasts a second, never catches up, and turns frames away.
With `control` the first frames do not come at once. With `command`, `butterfly send` gets
the same frames on the same link. It needs root."""

import sys

from clients.kit import SLOW_GID, carried, own_network, python, shape, slow_link
from cluster import binary, need
from everyday.common import CONTROL, C, play

FRAMES, SIZE, AT_ONCE = 60, 20_000_000, 1 if CONTROL else 4
READOUT = """
import butterfly, os, sys, time
frames, size, at_once = map(int, sys.argv[1:4])
filler, turned_away = os.urandom(size - 4), 0
def closing():
    began = time.monotonic()
    for n in range(frames):
        time.sleep(max(0, began + n + 1 - at_once - time.monotonic()))
        yield n, n.to_bytes(4) + filler
if sys.argv[4:]:
    import subprocess
    send = subprocess.Popen([sys.argv[4], "send", "1", "s000", "--records"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    for n, data in closing():
        send.stdin.write(size.to_bytes(4) + data)
    last = time.monotonic()
    send.stdin.close()
    assert send.wait() == 0
else:
    with butterfly.Client().sender("s000", memory=14 * size) as sender:  # 14 s of frames, as the default is at full rate
        for n, data in closing():
            try:
                sender.send(1, n, data)
            except butterfly.QueueFullError:
                turned_away += 1
        last = time.monotonic()
print(turned_away, time.monotonic() - last)
"""


def case():
    own_network()
    with C(["wc", "-c"], shape(streams=2, rate="40MB/s", seconds=30)) as c:
        c.must("run start 1 --streams s000")
        slow_link(12 * SIZE // 10**6)
        ran = python(c, READOUT, FRAMES, SIZE, AT_ONCE, *[binary()] * ("command" in sys.argv), group=SLOW_GID, timeout=170)
        need(ran.returncode == 0, ran.said[-500:])
        turned_away, late = int(ran.stdout.split()[0]), float(ran.stdout.split()[1])
        cost = carried() / ((FRAMES - turned_away) * SIZE)
        return turned_away > 0 or cost > 1.5, (
            f"{turned_away} of {FRAMES} frames met QueueFullError, the link carried {cost:.2f} bytes for each byte of frames, "
            f"and the last frame took {late:.1f} s"
        )


play(case)
