"""A loss record has the true reason, and no frame is refused while the sites could take it.
To replace a machine it is enough to start its node under the old name.
Between runs a buffer's host name is given to a new machine, and the buffer is started there. The old machine is left running.
A run is then taken, by `send` and by plain PUTs. With `control` the old buffer is stopped first."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGTERM

from cluster import SITES, binary
from field.kit import CONTROL, Named, own_namespaces, play, replacement, say, second_machine
from promises.rig import give_up, must, soon

NAME, SIZE, SENT, PUT = "readout-buffer-0", 1_000_000, 3, 20


def case():
    own_namespaces()
    with second_machine() as there, Named("10.9.0", workers=1, streams=6, capacity="12MB") as c, contextlib.ExitStack() as end:

        def states():
            return {
                n: gap.get("reason", gap["state"])
                for gap in c.catalog(SITES[0]).get("s000", {}).get("unsaved", [])
                for n in range(gap["from"], gap["to"])
            }

        def put(n):
            time.sleep(n / 3)
            return c.put("s000", f"{n}?wait=10s", os.urandom(SIZE))

        c.ok("run", "start", 1)
        if {c.put(stream, n, os.urandom(SIZE)) for n in range(8) for stream in c.info["streams"]} != {201}:
            give_up("a frame was not taken")
        c.end(SITES[0], 8)
        c.ok("wait", 1, "--timeout", "60s")
        must("all is well", 60, lambda: c.command("status", "--check").returncode == 0)
        old = next(node for node in c.nodes if node["name"] == NAME)
        if CONTROL:
            c.stop([old], SIGTERM)
        end.enter_context(replacement(c, old, there))

        c.run = 2
        c.ok("run", "start", 2)
        for stream in c.info["streams"]:
            (c.dir / "frames").write_bytes(os.urandom(SENT * SIZE))
            with open(c.dir / "frames") as frames:
                sent = subprocess.run(
                    ["timeout", "90", binary(), "send", "2", stream, "--frame-size", f"{SIZE}B", "--connect", c.dir / "c/cluster.json"],
                    stdin=frames,
                    stdout=subprocess.DEVNULL,
                )
            if sent.returncode == 124:
                return True, "`send` still waited after 90 s for a site to take its frames"
            if sent.returncode:
                return False, f"`send` exited {sent.returncode}, and so vouched for nothing"
        c.ok("run", "end", 2, "--frames", SENT)
        waited = c.command("wait", 2, "--timeout", "40s")
        say(f"wait exits {waited.returncode}: {waited.stdout.strip()}")
        say(c.command("gaps", 2).stdout.strip().partition("\n\nlost:")[0])
        denied = [n for n, state in states().items() if state in ("lost", "never_received")]
        say("get exits", c.command("get", 2, "s000", 0, "--dir", c.dir / "got").returncode)
        say(*(line for line in c.command("status").stdout.splitlines(True) if line[:1].isupper() and line.endswith(".\n")))

        c.run = 3
        c.ok("run", "start", 3)
        with ThreadPoolExecutor(PUT) as pool:
            refused = list(pool.map(put, range(PUT))).count(503)
        if denied:
            c.stop([old], SIGTERM)
            say("once the old buffer is stopped, the frames of run 2 turn up:", soon(30, lambda: c.command("gaps", 2).returncode == 0))
        return bool(denied or refused), (
            f"{len(denied)} of {SENT} frames that `send` had made durable were recorded as never received; "
            f"{refused} of {PUT} later frames were refused beside idle sites"
        )


play(case)
