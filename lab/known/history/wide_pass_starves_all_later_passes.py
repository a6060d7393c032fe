"""B6, PASS16: each pass gets its results if either site has capacity, and later passes share the slots that the prompt pass leaves.
Each site has one worker of 8 slots, which a light live run leaves nearly idle. Somebody begins a pass
whose program takes 8 slots, and somebody else an ordinary pass of 60 brief tasks.
The first can never start beside the run, yet it reserves the workers, so the second gets no
results either, and says nothing of why. The control has no wide pass.
"""

import os
import threading
import time

from history.kit import CONTROL, Farm, play
from promises.rig import must, soon

WATCH, TASKS = 60, 60


def case():
    c = Farm({"wide": ["sha256sum"], "plain": ["sha256sum"]}, workers=1, slots=8, deadline="40s")
    c.config["programs"]["wide"]["slots"] = 8
    with c:
        c.take_run(1, TASKS // 2)
        c.ok("wait", 1)
        c.ok("run", "start", 2)
        c.run, over = 2, threading.Event()

        def detector():
            for n in range(WATCH + 30):
                if over.wait(1) or {c.put(stream, n, os.urandom(1000)) for stream in c.info["streams"]} != {201}:
                    return

        threading.Thread(target=detector, daemon=True).start()

        def shown(run, name):
            return c.ask_json("pass", "show", run, name)[0]

        must("the live run is processed", 20, lambda: shown(2, "prompt")["done"] > 6)
        if not CONTROL:
            c.ok("reprocess", 1, "wide", "--program", "wide", "--token", (c.dir / "c/secrets/tokens/physicist").read_text().strip())
            time.sleep(2)
        c.ok("reprocess", 1, "plain", "--program", "plain")
        began, busy = time.monotonic(), []

        def finished():
            busy.append(sum(site["busy"] for site in c.ask_json("status")[0]["workers"].values()))
            return shown(1, "plain")["complete"]

        soon(WATCH, finished)
        plain, took = shown(1, "plain"), time.monotonic() - began
        print(c.command("pass", "show", 1, "plain").stdout, c.command("status").stdout, sep="")
        line = (
            f"after {took:.0f} s the ordinary pass has {plain['done']} of {TASKS} results and "
            f"is {plain['state']}; {sum(busy) / len(busy):.1f} of 16 slots were busy on average"
        )
        if not CONTROL:
            line += f"; the wide pass has {shown(1, 'wide')['done']}"
        if not plain["complete"]:
            c.ok("pass", "pause", 1, "wide")
            began = time.monotonic()
            line += (
                f"; once that was paused, the other was complete after {time.monotonic() - began:.0f} s"
                if soon(15, finished)
                else "; pausing that did not help"
            )
        over.set()
        return not plain["complete"], line


play(case)
