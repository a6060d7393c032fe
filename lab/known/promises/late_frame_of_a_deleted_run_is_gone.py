"""A frame that has had its 201 is never denied. Here it is sent to a deleted run, and its buffer falls silent before anybody has heard of it.
With the argument `control`, the buffer is heard. It needs root."""
from common import *

own_network()

with Rig(streams=1, buffers=1, workers=1) as c:
    c.take_run(1, 2)
    c.ok("wait", 1, "--timeout", "60s")
    must("the run is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
    c.cut("readout")
    time.sleep(2)  # questions that were under way are still answered
    send(c, "s000", [2])
    c.stop([] if CONTROL else every(c, "buffer"))
    c.cut(None)
    time.sleep(10)
    code, body = c.ask("ridgeway", "GET", "/streams/s000/frames/2")
    verdict(code in (404, 410), f"a GET of the acknowledged frame got {code} {body.decode().strip()}")
