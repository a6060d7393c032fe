"""A listing is complete, or it is a 503. Here Ridgeway takes frames while Corbel is down. Ridgeway falls silent, the buffer loses its disk, and Corbel returns.
With the argument `control`, the buffer keeps its disk."""
from common import *
from signal import SIGSTOP

FRAMES = 12

with Rig(streams=1, buffers=1, workers=1, capacity="4MB") as c:
    begin(c, 1)
    corbel, buffer = c.pick("corbel", "store") + c.pick("corbel", "keeper"), every(c, "buffer")
    c.stop(corbel)
    for n in range(1, FRAMES):
        must(f"frame {n} is taken", 30, lambda: c.put("s000", n, bytes(400_000)) in (200, 201))
    must("frames are held", 60, lambda: (run := summary(c)).get("held") and run["held"] + run["saved"] == FRAMES)
    c.signal(c.pick("ridgeway"), SIGSTOP)
    (c.stop if CONTROL else c.wipe)(buffer)
    c.start(corbel + buffer)
    must("Corbel answers", 60, lambda: summary(c, "corbel"))
    time.sleep(10)
    code, body = c.ask("corbel", "GET", "/streams/s000/frames")
    listed = len(body.splitlines()) if code == 200 else 0
    verdict(code == 200 and listed < FRAMES, f"Corbel answers {code}, and lists {listed} of {FRAMES} frames")
