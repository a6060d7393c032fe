"""404 and loss records are never a guess (P9, P14, MAP11).
Ridgeway and the one buffer are cut off from the rest. A second buffer is added by
`cluster apply` at Corbel, gets a stream, and takes five frames,
which are saved. Ridgeway must not deny them. With `control` the file is applied just before the cut. It needs root."""

import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import until
from everyday.common import CONTROL, play, say
from promises.rig import own_network, soon


def case():
    own_network()
    with Small(buffers=1) as c:
        old, behind = c.role("buffer")[0], c.pick(RIDGEWAY) + c.role("buffer")
        c.begin_run(1)
        c.send(range(2))
        until("the first frames are saved", 30, lambda: len(c.saved(RIDGEWAY)) == 4)
        time.sleep(3)
        old["line"]["streams"].remove("s000")
        new = c.add("readout", "buffer", 1, streams=["s000"], capacity="64MB")
        c.write_config()
        if not CONTROL:
            c.split(behind)
            time.sleep(4)
        c.must("cluster", "apply", c.dir / "c/cluster.yaml", "--site", CORBEL)
        c.split(behind)
        c.start([new])
        c.send(range(2, 7), ["s000"])
        until("Corbel calls them saved", 40, lambda: {("s000", n) for n in range(2, 7)} <= c.saved(CORBEL))
        answers = [c.ask(RIDGEWAY, "GET", f"/streams/s000/frames/{n}") for n in range(2, 7)]
        say(answers[0])
        c.send(range(2, 7), ["s001"])
        c.cli("run", "end", 1, "--frames", 7, "--site", RIDGEWAY)
        soon(20, lambda: "lost" in c.states("s000").values())
        lost, codes = list(c.states("s000").values()).count("lost"), [code for code, _ in answers]
        got = c.cli("get", 1, "s000", 3, "--site", RIDGEWAY, "--patience", "5s").returncode
        c.cut(None)
        mended = soon(40, lambda: len(c.saved(RIDGEWAY)) == 14)
        return bool(lost or {404, 410} & set(codes)), (
            f"Ridgeway answered {codes} for 5 saved frames, and listed {lost} as lost; `get` exited {got}; "
            f"after the cut they were {'saved' if mended else 'still not saved'} there"
        )


play(case)
