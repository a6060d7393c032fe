"""Only Ridgeway has workers, and one of its stores dies with frames that are not yet processed. Corbel has them all and is connected, so
their results are due within `deadline` (B6, P17). But Ridgeway fetches none until `store_grace` is over, which here is longer.

With `control` the store stays.
Exits 1 while the bug is there, 0 when it is not, and 2 if the set-up failed.
"""
from common import *

DEADLINE = 45

with Rig(stores=2, workers=1, streams=4, buffers=1, deadline=f"{DEADLINE}s") as c:
    begin(c, 1)
    must("the first result", 60, lambda: c.rows("ridgeway"))
    c.stop(every(c, "worker"))  # as in a preemption
    frames = {(stream, n) for stream in c.info["streams"] for n in range(4)}
    for stream in c.info["streams"]:
        send(c, stream, range(4))
    closed = time.monotonic()
    must("both sites have every frame", 30, lambda: all(c.saved(site) == frames and not any(s["missing"] for s in c.catalog(site).values()) for site in SITES))
    time.sleep(3)
    story = json.loads(c.ask("ridgeway", "GET", "/streams/s000/frames/3/story")[1])
    if not CONTROL:
        c.stop([n for n in c.pick("ridgeway", "store") if n["name"] in {copy["node"] for copy in story["copies"]}][:1])
    c.start(c.pick("ridgeway", "worker"))
    soon(closed + DEADLINE + 15 - time.monotonic(), lambda: set(c.results("ridgeway")) == frames)
    late = sorted(frames - set(c.results("ridgeway")))
    if late:
        if c.ask("ridgeway", "GET", "/streams/%s/frames/%d" % late[0])[0] != 200:
            give_up("Ridgeway cannot reach a copy")
        print(c.command("where", 1, *late[0], "--site", "ridgeway").stdout)
    verdict(late, f"{len(late)} of {len(frames)} saved frames have no result {time.monotonic() - closed:.0f} s after their close, beside an idle worker; the deadline is {DEADLINE} s")
