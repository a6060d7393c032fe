"""Commits go on while one machine is paused or cut off, and to replace a machine it is enough to start its node under the old name.
The machine of the readout's ledger member freezes. A new one gets its host name and an
empty disk, and a run goes well. The old machine then
wakes, at its old IP address, and another run is taken. With `control` it stays frozen. The halts come and go, so a play can miss them."""

import contextlib
import json
import threading
import time
from signal import SIGCONT, SIGSTOP

from cluster import SITES
from field.kit import CONTROL, Named, own_namespaces, play, replacement, say, second_machine
from promises.rig import give_up, soon

LONGEST, FRAMES, NAME = 10, 70, "readout-ledger-0"


def case():
    own_namespaces()
    with second_machine() as there, Named("10.9.0", workers=1, deadline="60s") as c, contextlib.ExitStack() as end:

        def results(site):
            code, body = c.http("GET", f"{c.info['sites'][site][0]}/v1/runs/3/passes/prompt/results")
            return {json.loads(line)["frame"] for line in body.splitlines() if code == 200 and b'"attempt"' in line}

        def detector():
            for n in range(FRAMES):
                sent.append(time.monotonic())
                if c.put("s000", n, b"a frame") != 201:
                    return sent.pop()
                time.sleep(1)

        c.take_run(1, 2)
        c.ok("wait", 1, "--timeout", "60s")
        old = next(node for node in c.nodes if node["name"] == NAME)
        c.signal([old], SIGSTOP)
        time.sleep(6)
        end.enter_context(replacement(c, old, there))
        c.take_run(2, 2)
        say("with the new machine:", c.ok("wait", 2, "--timeout", "60s").strip())
        c.ok("run", "start", 3)
        time.sleep(5)  # the lead returns to the readout

        if not CONTROL:
            c.signal([old], SIGCONT)
        c.run, sent, waits = 3, [], {}
        end_of_play = time.monotonic() + FRAMES + 4 * LONGEST
        threading.Thread(target=detector, daemon=True).start()
        while len(waits) < FRAMES and time.monotonic() < end_of_play:
            for n in set().union(*map(results, SITES)) - set(waits):
                waits[n] = time.monotonic() - sent[n]
            time.sleep(0.5)
        if len(sent) < FRAMES:
            give_up("a frame was not taken")
        all_waits = [waits.get(n, time.monotonic() - sent[n]) for n in range(FRAMES)]
        late = sum(wait > LONGEST for wait in all_waits)
        if len(waits) < FRAMES:
            c.stop([old])
            say("once the old machine is switched off, results come:", bool(soon(30, lambda: len(results(SITES[0])) == FRAMES)))
        return (
            late > 0,
            (
                f"{late} of {FRAMES} saved frames waited over {LONGEST} s for a result at either site; "
                f"{FRAMES - len(waits)} had no result at all; the longest wait was {max(all_waits):.0f} s"
            ),
        )


play(case)
