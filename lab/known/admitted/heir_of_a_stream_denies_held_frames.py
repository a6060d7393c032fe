"""404 and loss records are never a guess, also outside the fault model (P9, P14, FND12).
Five frames are held at Corbel, unprocessed, while Ridgeway is cut off. Their buffer dies,
Ridgeway returns, and Corbel is cut off. The stream is moved to a buffer
that is running, and the dead one is given up. Ridgeway must not deny the frames. With
`control` that buffer restarts as it gets the stream. It needs root."""

import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import own_network, soon


def case():
    own_network()
    with Small(standby_count=0, pin_share=0) as c:
        old, heir = c.role("buffer")
        c.begin_run(1)
        c.send(range(2))
        until("the first frames are saved", 30, lambda: len(c.saved(RIDGEWAY)) == 4)
        time.sleep(3)
        c.stop(c.pick(CORBEL, "worker"))
        c.cut(RIDGEWAY)
        time.sleep(12)
        c.send(range(2, 7), ["s000"])
        until("they are held at Corbel", 40, lambda: list(c.states("s000", CORBEL).values()).count("held") == 5)
        c.wipe([old])
        time.sleep(2)
        c.cut(CORBEL)
        heir["line"]["streams"].append("s000")
        c.remove(old)
        c.must("cluster", "apply", c.dir / "c/cluster.yaml", "--give-up", old["name"], "--site", RIDGEWAY, seconds=90)
        if CONTROL:
            c.stop([heir])
            c.start([heir])
        c.send(range(2, 8), ["s001"])
        c.send([7], ["s000"])
        c.end_run(8, "--site", RIDGEWAY)
        soon(30, lambda: "lost" in c.states("s000").values())
        codes = [c.ask(RIDGEWAY, "GET", f"/streams/s000/frames/{n}")[0] for n in range(2, 7)]
        lost = list(c.states("s000").values()).count("lost")
        c.cli("gaps", 1, "--site", RIDGEWAY, show=6), c.cli("wait", 1, "--site", RIDGEWAY, "--timeout", "10s")
        c.cut(None)
        back = soon(40, lambda: all(c.ask(CORBEL, "GET", f"/streams/s000/frames/{n}") == (200, c.sent[1, "s000", n]) for n in range(2, 7)))
        need(back, "Corbel does not have the frames")
        mended = soon(30, lambda: not c.states("s000"))
        return bool(lost or {404, 410} & set(codes)), (
            f"Ridgeway answered {codes} for 5 frames that Corbel has, and listed {lost} as lost; "
            f"once Corbel was back, they were {'saved' if mended else 'still not saved'}"
        )


play(case)
