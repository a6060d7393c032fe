"""A run's end that succeeds is known at both sites. Here Corbel takes it while it is alone, and goes dark before the others return."""
from common import *

with Small({"prompt": ["cat"]}, streams=1, workers=1) as c:
    others = c.pick("ridgeway") + c.pick("readout")
    c.send([0])
    await_("both sites list the result", 60, lambda: all(c.rows(site) for site in SITES))
    c.signal(others, signal.SIGKILL)
    code = c.ask("corbel", "POST", "/end", b'{"frames": 1}')[0]
    c.signal(c.pick("corbel"), signal.SIGKILL)
    c.start(others)
    ended = await_("Ridgeway answers", 60, c.summary).get("ended")
    verdict(code // 100 == 2 and not ended, f"the end was answered {code}, and Ridgeway says that the run {'has ended' if ended else 'is open'}")
