"""A directory of another incarnation stays out of service and harms nothing, and no frame
is refused while the sites could take it (FND3, DISK9, P1).

A spare machine was a keeper in a rehearsal, which had the same names but its own secrets and addresses. It replaces a keeper of the real
cluster, with that directory still on it. A buffer is restarted, and the detector goes on. The control empties the directory."""

import shutil
import time
from signal import SIGTERM

from operators.kit import CKSUM, CONTROL, Farm, content, play

FRAMES, SIZE = 20, 500_000


def main():
    shape = dict(workers=1, programs={"prompt": CKSUM}, capacity="4MB")
    with Farm(**shape) as c:
        c.whole_run(1, 2)
        keeper = c.node("ridgeway-keeper-0")
        with Farm(**shape) as rehearsal:
            rehearsal.whole_run(1, 1)
            rehearsal.applied()
            rehearsal.stop(rehearsal.nodes, SIGTERM)
            c.wipe([keeper])
            if not CONTROL:
                shutil.copytree(rehearsal.path(keeper), c.path(keeper))
        c.ok("run", "start", 2, "--site", "corbel")
        c.start([keeper])
        time.sleep(10)
        taken = rehearsal.host in c.ok("cluster", "show", "--site", "corbel")
        buffer = c.role("buffer")[0]
        c.stop([buffer], SIGTERM)
        c.up([buffer])
        answers = []
        for n in range(FRAMES):
            answers.append(
                c.http("PUT", f"{c.info['streams']['s000']}/v1/runs/2/streams/s000/frames/{n}?wait=2s", content(2, "s000", n, SIZE))[0]
            )
            time.sleep(0.5)
        refused = answers.count(503)
        return taken, f"the other site goes by the rehearsal's map: {taken}; {refused} of {FRAMES} frames were refused"


play(main)
