"""Every saved frame gets to both sites. Here one of Corbel's three keepers is dead and has been taken from the cluster file, and only one of the other two has restarted since.
Corbel's stores then come back with empty disks. With the argument `control`, both have restarted."""
from rig import *

with Rig(streams=6, buffers=1, keepers=3, workers=1) as c:
    streams, (first, second, dead), stores = list(c.info["streams"]), c.pick("corbel", "keeper"), c.pick("corbel", "store")
    c.take_run(1, 2)
    lacking = lambda: sorted({s for s in streams for n in range(2) if c.ask("corbel", "GET", f"/streams/{s}/frames/{n}?local=true")[0] != 200})
    must("the frames are saved at both sites", 60, lambda: len(c.saved("ridgeway")) == 12 and not lacking())
    c.stop([dead])
    c.remove(dead)
    restarted = [first, second] if "control" in sys.argv else [first]
    c.stop(restarted)
    c.start(restarted)
    must("the keepers are ready", 60, lambda: c.ready(restarted))
    time.sleep(10)  # the buffer lets go of its copies
    c.wipe(stores)
    c.start(stores)
    must("the stores are ready", 60, lambda: c.ready(stores))
    soon(40, lambda: not lacking())
    left = lacking()
    print(f"40 s later, Corbel lacks frames of the streams {left}" if left else "Corbel has every frame again")
    if left:
        print(c.command("status", "--site", "corbel").stdout[:600])
    sys.exit(bool(left))
