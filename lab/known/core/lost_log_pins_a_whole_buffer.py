"""P4 and FND14: pins fill at most a quarter of a buffer, and with a dark site and one
more machine down no frame is refused. One site is dark. A buffer
of 16 MB is cut off until it is full, and comes back without its log. The working site
takes all that it has, and twenty more frames are then sent.
With `control` the buffer keeps its log. It needs root.
"""

import time

from core.kit import CONTROL, A, B, Site, content, main
from promises.rig import give_up, must, own_network

FRAMES, SIZE = 80, 200_000


def case():
    with Site(stores=3, streams=1, buffers=1, capacity="16MB") as c:
        buffer = c.owner("s000")
        c.ok("run", "start", 1)
        c.stop(c.pick(B))
        c.cut("readout")
        time.sleep(6)
        for n in range(FRAMES):
            c.send("s000", n, SIZE)
        c.stop([buffer])
        if not CONTROL:
            (c.path(buffer) / "log").unlink()
        c.cut(None)
        c.up([buffer])
        must("the working site has every frame", 90, lambda: len(c.states(A)) == FRAMES and not c.missing(A))
        time.sleep(8)
        answers = []
        for n in range(FRAMES, FRAMES + 20):
            answers.append(c.offer("s000", n, content((1, "s000", n), SIZE))[0])
            time.sleep(0.3)
            if answers.count(503) == 10:
                break
        if set(answers) - {201, 503}:
            give_up(f"the answers were {set(answers)}")
        pins = sum((buffer["name"], "pinned") in c.copies(A, ("s000", n)) for n in range(FRAMES + len(answers)))
        return (
            503 in answers or pins * SIZE > 5e6,
            (
                f"pins fill {pins * SIZE / 16e6:.0%} of the buffer, and {answers.count(503)} "
                f"of {len(answers)} new frames were refused beside three idle stores"
            ),
        )


own_network()
main(case)
