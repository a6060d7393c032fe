"""`run delete --force` refuses a run that is receiving frames (O11). Here an open run gets a frame every five seconds, and the keeper that
is asked has just been restarted. The control asks it before the restart."""
from common import *

with Small({"prompt": ["cat"]}, streams=2, workers=1, opened=False) as c:
    await_("the run opens", 30, lambda: c.open(period="5s") in (200, 201))
    for n in range(3):
        time.sleep(5 if n else 0)
        c.send([n])
    time.sleep(0.5)
    setup(c.cli("run delete 1 --force --site ridgeway").returncode == 6, "the control was not refused")
    c.send([3])
    last = time.monotonic()
    c.all_saved(8)
    c.signal(keepers := c.pick("ridgeway", "keeper"), signal.SIGKILL)
    time.sleep(0.3)
    c.start(keepers)
    await_("the keeper is back", 30, c.summary)
    deleted, since = c.cli("run delete 1 --force --site ridgeway").returncode == 0, time.monotonic() - last
    setup(since < 15, "the machine is too slow: the run has gone quiet")
    say("the next frame is answered", c.put("s000", 4, b"next"))
    verdict(deleted, f"{since:.1f} s after the last frame of an open run, it was {'' if deleted else 'not '}deleted")
