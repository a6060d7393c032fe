"""FND14: with a dark site and one more machine down, no frame is refused. The cluster has
two stores at each site, as in docs/cluster-file.md.
One site goes dark, one store of the other is killed, and 120 frames of 200 kB are sent to
a buffer of 16 MB. With `control` each site has three stores.
"""

import time

from core.kit import CONTROL, A, B, Site, content, main
from promises.rig import give_up


def case():
    with Site(stores=3 if CONTROL else 2, streams=1, buffers=1, capacity="16MB") as c:
        c.ok("run", "start", 1)
        c.stop(c.pick(B) + [c.node(f"{A}-store-0")])
        time.sleep(5)
        answers = []
        for n in range(120):
            answers.append(c.offer("s000", n, content((1, "s000", n), 200_000))[0])
            time.sleep(0.2)
            if answers.count(503) == 10:
                break
        if set(answers) - {201, 503}:
            give_up(f"the answers were {set(answers)}")
        return 503 in answers, f"{answers.count(503)} of {len(answers)} frames were refused; the working site says {c.tally(A)}"


main(case)
