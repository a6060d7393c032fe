"""OWN7, B5, B6: nobody can discard a pass that an unfinished one reads, and each saved frame gets its prompt result.
The prompt pass follows a calibration of every ten frames (`newest:`). In mid-run an admin
gives `pass discard 1 calibration`, with no fault anywhere.
It is accepted, and no later frame of the run ever gets a prompt result. The control only cancels the calibration.
"""

import os
import time

from history.kit import CONTROL, Farm, play, say
from promises.rig import give_up, must

DEADLINE, PERIOD, FRAMES = 20, 0.25, 100
CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "fit", "input": "prompt", "span": 10, "groups": {"all": ["*"]}},
}


def case():
    with Farm({"fit": ["echo", "gains"]}, passes=CHAIN, deadline=f"{DEADLINE}s") as c:
        c.ok("run", "start", 1, "--period", f"{PERIOD}s")
        for n in range(FRAMES):
            if {c.put(stream, n, os.urandom(1000)) for stream in c.info["streams"]} != {201}:
                give_up("a frame was not taken")
            if n == 35:
                must("the frames so far have their results", 20, lambda: len(c.results("ridgeway")) == 72)
                done = c.command("pass", "cancel" if CONTROL else "discard", 1, "calibration")
                say(f"exit {done.returncode}:", (done.stdout + done.stderr).strip())
            time.sleep(PERIOD)
        c.ok("run", "end", 1, "--frames", FRAMES)
        code = c.command("wait", 1, "--timeout", f"{DEADLINE + 10}s").returncode
        print(c.command("pass", "show", 1, "prompt").stdout, end="")
        lacking = c.saved("ridgeway") - set(c.results("ridgeway"))
        return (
            bool(lacking),
            (
                f"the command exited {done.returncode}; {len(lacking)} of the {2 * (FRAMES - 36)} frames "
                f"that were saved after it have no result past their deadline, and `wait` exited {code}"
            ),
        )


play(case)
