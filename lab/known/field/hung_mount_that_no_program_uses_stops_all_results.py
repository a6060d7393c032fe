"""Each saved frame gets its prompt result within the deadline, while any one machine has failed.
Workers start in a directory that has a network mount, as / has /eos for the shipped unit.
The program is sha256sum, which reads only its frame.
After a sound run the file server hangs, and the workers are started anew, as batch jobs
are. With `control` the server goes on answering."""

import os
import subprocess
import tempfile
from pathlib import Path
from signal import SIGTERM

from cluster import SITES
from field.kit import CONTROL, NetworkMount, own_namespaces, play, say
from promises.rig import Rig, give_up

DEADLINE = 15


def case():
    own_namespaces()
    with tempfile.TemporaryDirectory() as top:
        os.chdir(top)
        os.mkdir("usr")
        for i in range(300):
            Path("usr", str(i)).write_text("x")
        c = Rig(workers=1, deadline=f"{DEADLINE}s")
        c.config["programs"]["prompt"] = {"command": ["sha256sum"]}
        with c, NetworkMount(f"{top}/eos") as mount:
            c.take_run(1, 3)
            say(c.ok("wait", 1, "--timeout", "60s").strip())
            workers = [node for node in c.nodes if node["role"] == "worker"]
            c.stop(workers, SIGTERM)
            mount.hung = not CONTROL
            c.start(workers)
            if subprocess.run(["sha256sum"], input=b"", capture_output=True, timeout=10).returncode:
                give_up("the program does not work by hand")
            c.take_run(2, 3)
            waited = c.command("wait", 2, "--timeout", f"{4 * DEADLINE}s")
            say(f"wait exits {waited.returncode}: {waited.stdout.strip()}{waited.stderr.strip()}")
            late = 6 - len(c.rows(SITES[0]))
            return late > 0, f"{late} of 6 saved frames had no result at either site after four times the deadline of {DEADLINE} s"


play(case)
