"""A frame that has had its 201 is not called lost while its buffer is silent. Here a stream is moved, and against the procedure its new buffer restarts first.
It takes frames, and falls silent before any keeper has heard it. With the argument `control`, the keepers restart first. It needs root."""
from common import *

own_network()

with Rig(streams=3, buffers=2, workers=1) as c:
    begin(c, 2)
    old, new = every(c, "buffer")
    old["line"]["streams"].remove("s000")
    new["line"]["streams"].append("s000")
    c.write_config()
    restart(c, every(c, "keeper") if CONTROL else [])
    c.cut("readout")
    c.stop([new])
    c.start([new])
    send(c, "s000", range(2, 5))
    c.stop([new])
    c.cut(None)
    c.ok("run", "end", 1, "--frames", 5, "--force")
    gone = soon(30, lambda: lost(c, "ridgeway", "s000"))
    verdict(gone, f"{len(gone)} acknowledged frames in the silent buffer are called lost")
