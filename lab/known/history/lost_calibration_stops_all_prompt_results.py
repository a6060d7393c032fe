"""B5, B6, P17: each saved frame gets its prompt result in time while one site has the frame and workers, and the ledger has its majority.
The prompt pass follows a calibration of every ten frames (`newest:`). One site loses its link to
the other while it makes a calibration, and soon afterwards is destroyed.
The ledger has taken a calibration that only that site had, so no later frame of the run gets a result, not
even once the site is rebuilt. In the control the site is destroyed with its link sound.
"""

import os
import threading
import time

from cluster import SITES
from history.kit import CONTROL, Farm, play, say
from promises.rig import give_up, must, own_network

DEADLINE, PERIOD = 40, 0.5
FIT = ["sh", "-c", "sleep 2; head -c 16 /dev/urandom | od -An -tx1"]  # like a ROOT file, it differs from one attempt to the next
CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "fit", "input": "prompt", "span": 10, "groups": {"all": ["*"]}},
}


def case():
    with Farm({"fit": FIT}, passes=CHAIN, deadline=f"{DEADLINE}s", store_grace="10s") as c:
        c.ok("run", "start", 1, "--period", f"{PERIOD}s")
        sent, over = [], threading.Event()

        def detector():
            while (
                not over.wait(PERIOD)
                and len(sent) < 400
                and {c.put(stream, len(sent), os.urandom(1000)) for stream in c.info["streams"]} == {201}
            ):
                sent.append(time.monotonic())

        (sender := threading.Thread(target=detector, daemon=True)).start()
        must("the third calibration is being made", 40, lambda: len(sent) > 30)
        if not CONTROL:
            c.split(*SITES)
        time.sleep(14)
        if len(made := c.rows(SITES[0], "calibration")) < 3:
            give_up("the third calibration was not made")
        doomed = made[-1]["site"]
        other = SITES[1 - SITES.index(doomed)]
        c.wipe(c.pick(doomed))
        c.cut(None)
        first = len(sent)
        say(f"{doomed} is destroyed at frame {first}")
        time.sleep(15)
        c.start(c.pick(doomed))
        time.sleep(15)
        over.set()
        sender.join()
        c.ok("run", "end", 1, "--frames", len(sent))
        code = c.command("wait", 1, "--timeout", f"{DEADLINE}s").returncode
        print(
            c.command("pass", "show", 1, "prompt").stdout, c.command("gaps", 1).stdout, c.command("status", "--site", other).stdout, sep=""
        )
        later = {key for key in c.saved(other) if key[1] >= first}
        if len(later) < 80:
            give_up("too few frames were saved")
        lacking = later - set(c.results(other))
        return (
            bool(lacking),
            (
                f"{len(lacking)} of the {len(later)} frames that were saved after {doomed}'s loss "
                f"have no result past their deadline, with every machine up again; `wait` exited {code}"
            ),
        )


own_network()
play(case)
