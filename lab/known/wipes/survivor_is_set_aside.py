"""After a disaster, the cluster takes back what is left. One store is left, and all the empty machines start before it."""
from common import *

with Known() as c:
    take_a_run(c)
    survivor = c.pick("corbel", "store")[0]
    empty_all_but(c, [survivor])
    c.run = 2
    open_run(c)
    c.run = 1
    c.start([survivor])
    aside = Path(survivor["dir"], "set-aside-1")
    set_up(within(40, lambda: aside.exists() or any(c.has("corbel", key) for key in c.sent)), "the store did not rejoin")
    verdict(aside.exists(), "the only disk that is left " + ("was set aside" if aside.exists() else "is served"))
