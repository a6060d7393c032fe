"""Bug 3255. `--frames` is "only these frames", and is refused if it cuts through a span.

A run is ended at 15 frames, and `--span 0 --frames 0-14` is accepted. The end is then corrected to 20. No whole result may have 20 inputs.
The control leaves the end alone."""

import time

from cluster import need
from everyday.common import CONTROL, play, say
from programs.kit import Farm


def case():
    with Farm({"count": {"command": ["sh", "-c", "grep -c path $BUTTERFLY_INPUTS"]}}, streams=1) as c:
        c.take(1, 15)
        c.ok("reprocess", 1, "good", "--program", "count", "--span", 0, "--frames", "0-14")
        need(c.wait(1, "good") == 0, "the pass does not end")
        if not CONTROL:
            c.send(1, range(15, 20))
            c.end_run(1, 20, "--force")
        time.sleep(3)
        if cure := c.listed(1, "good")[0].get("redo"):
            say(cure, c.says(*cure.split()[1:]))
            time.sleep(5)
        status, got = c.wait(1, "good", 10), c.command("get", 1, "s000", 0, "--pass", "good").stdout
        return status == 0 and got != "15\n", f"the pass over frames 0-14 gives an output of {got.strip()} frames; `wait` exited {status}"


play(case)
