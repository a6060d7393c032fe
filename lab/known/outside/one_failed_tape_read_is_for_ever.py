"""EOS shows a failed retrieval in `archiveinfo`, as an `error` beside `locality: TAPE`, until the file is asked for again.
Butterfly takes that for the end, and never asks again.

Corbel is dark, and Ridgeway's tape fails once, for one bundle. In the control it does not fail."""

import time

from cluster import SITES, need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, Tape
from promises.rig import soon


def case():
    with Tape() as here, Tape() as there, Small([here, there]) as c:
        c.take(1, 3)
        until("both sites have evicted the run", 60, lambda: c.evicted(1, *SITES))
        time.sleep(3)
        c.stop([n for n in c.nodes if n["location"] == "corbel"])
        here.empty_the_disks()
        if not CONTROL:
            here.mishaps.add(here.bundles()[1])
        until("the recall is on record", 60, lambda: c.ask("ridgeway", "PUT", "/recall", b"")[0] // 100 == 2)
        need(soon(40, lambda: any(here.bundles()[1] in r for r in list(here.requests.values()))), "the bundle was never asked for")
        back = soon(
            70, lambda: all(c.ask("ridgeway", "GET", "/streams/{}/frames/{}".format(*key)) == (200, data) for key, data in c.sent.items())
        )
        asked = sum(here.bundles()[1] in r for r in here.requests.values())
        if back:
            return False, f"the frames are back, after {asked} stage request(s) for the bundle"
        say("run recall:", c.says("run", "recall", 1, "--timeout", "10s"))
        return (
            True,
            (
                f"70 s after one failed mount no frame is back; the bundle had {asked} stage "
                f"request, and {here.count('POST', 'archiveinfo')} archiveinfo calls were made"
            ),
        )


play(case)
