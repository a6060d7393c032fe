"""A run keeps the length that it was last given. Here a shorter end, which names its version, is held up on its way, and no attempt is answered. Its sender gives the true
length again to be safe, which changes nothing, and the shorter then arrives. With the argument `control`, the run is reopened first."""
from common import *

END = ("POST", "/end", b'{"frames": 2, "force": true}')

with Rig(streams=1, buffers=1, workers=1) as c:
    begin(c, 4)
    c.ok("run", "end", 1, "--frames", 4, "--site", "ridgeway")
    deliver = delayed(c, *END, version_for(c, *END))
    if CONTROL:
        c.ok("run", "reopen", 1, "--site", "ridgeway")
    c.ok("run", "end", 1, "--frames", 4, "--site", "ridgeway")
    answer = deliver().splitlines()[0]
    shortened = soon(5, lambda: summary(c).get("frames") == 2)
    verdict(shortened, f"the late end got {answer}, and the run has {2 if shortened else 4} of its 4 frames")
