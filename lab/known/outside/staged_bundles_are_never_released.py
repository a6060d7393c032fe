"""A staged file stays pinned on the tape system's disks until its client releases it, or for days. Butterfly releases none.

Each tape system has room for four pinned bundles. Two runs of three bundles are recalled,
one after the other. The control has room for six."""

import time

from cluster import SITES, need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, Tape


def case():
    with Tape() as here, Tape() as there, Small([here, there]) as c:
        for run in 1, 2:
            c.take(run, 3)
            until("both sites have evicted the run", 50, lambda run=run: c.evicted(run, *SITES))
        time.sleep(3)
        for tape in here, there:
            tape.room = 6 if CONTROL else 4
            tape.empty_the_disks()
        need(c.command("run", "recall", 1, "--timeout", "50s").returncode == 0, "the first run did not come back")
        code, words = c.says("run", "recall", 2, "--timeout", "60s")
        say("run recall 2:", code, words)
        say("status:", c.complaints())
        releases = sum(t.count("POST", "/release") + t.count("DELETE", "/api/") for t in (here, there))
        pins = sum("/raw/1/" in path for _, path in here.pins)
        return (
            code != 0,
            f"the second recall exited {code}; {releases} releases were sent, and Ridgeway still pins {pins} bundles of the first run",
        )


play(case)
