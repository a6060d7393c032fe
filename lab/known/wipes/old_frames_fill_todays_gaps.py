"""A run is made of its own frames. The old run 1 was never ended, a wipe misses Corbel, and today's run 1 lacks its first three frames."""
from common import *

with Known() as c:
    take_a_run(c, end=False)
    old = list(c.sent)
    empty_all_but(c, c.pick("corbel"))
    open_run(c)
    c.small(range(3, 6))
    c.start(c.pick("corbel"))
    c.end("ridgeway", 6)
    joined = within(40, lambda: all(c.has("ridgeway", key) for key in old) and c.command("gaps", 1, "--site", "ridgeway").returncode == 0)
    verdict(joined, "today's run " + ("has the old run's frames, and `gaps` exits 0" if joined else "does not pass for whole"))
