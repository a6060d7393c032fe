"""An acknowledged frame is saved, and no old frame passes for a new one. The cluster is emptied, and keeps its name.

The buffers miss the wipe, take frames while nobody answers, and restart. With `site`, Corbel misses it instead, and runs on, cut off.
That needs root."""

import sys

from disasters.kit import CORBEL, RIDGEWAY, Site
from operators.kit import content, play
from promises.rig import give_up, own_network, soon


def old_buffers():
    with Site(workers=1, programs={"prompt": ["cat"]}) as c:
        c.whole_run(1, 2)
        c.settle()
        buffers = c.role("buffer")
        others = [n for n in c.nodes if n not in buffers]
        c.wipe(others)
        if c.send(2, "s000", 0) != 201:
            give_up("the frame was not taken")
        c.stop(buffers)
        c.up(others)
        c.start(buffers)
        saved = soon(20, lambda: c.get(RIDGEWAY, "runs/2/streams/s000/frames/0")[0] == 200)
        return not saved, f"the frame that was acknowledged after the wipe has reached a site: {saved}"


def old_site():
    own_network()
    with Site(workers=1, programs={"prompt": ["cat"]}) as c:
        c.whole_run(1, 2)
        c.settle()
        c.cut(CORBEL)
        others = [n for n in c.nodes if n["location"] != CORBEL]
        c.wipe(others)
        c.start(others)
        if not soon(30, lambda: c.send(1, "s000", 0, data=b"physics") == 201):
            give_up("the new frame was not taken")
        old = c.get(CORBEL, "runs/1/streams/s000/frames/0") == (200, content(1, "s000", 0))
        return old, f"Corbel serves the frame from before the wipe: {old}"


play(old_site if "site" in sys.argv[1:] else old_buffers)
