"""A run stays open after `run reopen`. Here an end, which names its version, is held up on its way, and no attempt is answered. Its sender reopens the run to be safe,
which changes nothing, and the end then arrives. With the argument `control`, one attempt had reached Ridgeway."""
from common import *

END = ("POST", "/end", b'{"frames": 2}')

with Rig(streams=1, buffers=1, workers=1) as c:
    begin(c, 2)
    deliver = delayed(c, *END, version_for(c, *END))
    if CONTROL:
        c.ok("run", "end", 1, "--frames", 2, "--site", "ridgeway")
    c.ok("run", "reopen", 1, "--site", "ridgeway")
    answer = deliver().splitlines()[0]
    ended = soon(5, lambda: summary(c).get("ended"))
    verdict(ended, f"the late end got {answer}, and the reopened run {'has ended' if ended else 'is open'}")
