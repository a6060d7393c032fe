"""If two sites were given different lengths, the longer stands. Here Corbel is cut off, and is told 6 frames and then 3, while Ridgeway is told the true 6.
With the argument `control`, Corbel is told 5 and then 3. It needs root."""
from common import *

own_network()

with Rig(streams=1, buffers=1, workers=1) as c:
    begin(c, 2)
    c.cut("corbel")
    time.sleep(6)
    send(c, "s000", range(2, 6))
    for frames in (5 if CONTROL else 6, 3):
        c.ok("run", "end", 1, "--frames", frames, "--force", "--site", "corbel")
    c.ok("run", "end", 1, "--frames", 6, "--site", "ridgeway")
    c.cut(None)
    length = lambda site: c.catalog(site).get("s000", {}).get("known")
    must("the sites agree", 60, lambda: length("ridgeway") == length("corbel") is not None)
    wait = c.command("wait", 1, "--timeout", "30s")
    verdict(length("ridgeway") != 6, f"the run has {length('ridgeway')} of its 6 frames, and `wait` exits {wait.returncode}")
