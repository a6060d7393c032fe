"""A frame that got 201 survives all but the loss of its buffer's machine.
A buffer runs on through a wipe, takes one of today's frames, and restarts before it has heard a keeper."""
from common import *

with Known() as c:
    take_a_run(c)
    buffer = c.role("buffer")[0]
    rest = [n for n in c.nodes if n is not buffer]
    c.wipe(rest)
    c.run, c.sent = 2, {}
    stream, data = next(s for s, url in c.info["streams"].items() if url.endswith(buffer["addr"])), os.urandom(2000)
    set_up(c.put(stream, 0, data) == 201, "the buffer took no frame")
    c.sent[stream, 0] = hashlib.sha256(data).hexdigest()
    c.signal([buffer], KILL)
    c.start(rest)
    open_run(c)
    c.start([buffer])
    set_up(within(40, Path(buffer["dir"], "set-aside-1").exists), "the buffer did not rejoin")
    kept = within(20, lambda: any(c.has(site, (stream, 0)) for site in SITES))
    verdict(not kept, "the frame was acknowledged, and is at " + ("a site" if kept else "neither site"))
