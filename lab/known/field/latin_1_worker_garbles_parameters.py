"""A Python script that calls `serve` works alike for one frame or resident, and gets its pass's parameters unchanged.
The workers have the locale en_US, whose encoding is Latin-1. A pass with the parameter unit=µs runs a script that returns it.
With `control` the locale is en_US.UTF-8. This needs localedef and the locales' sources."""

import os
import shutil
import subprocess
import sys
import tempfile

from cluster import SITES
from field.kit import CONTROL, play
from promises.rig import Rig

SCRIPT = "import program; program.serve(lambda task: task.parameters['unit'].encode())"


def case():
    with tempfile.TemporaryDirectory() as folder:
        name, encoding = ("en_US.UTF-8", "UTF-8") if CONTROL else ("en_US", "ISO-8859-1")
        subprocess.run(["localedef", "-f", encoding, "-i", "en_US", f"{folder}/{name}"], check=True)
        shutil.copy("python/src/butterfly/program.py", folder)
        os.environ.update(LOCPATH=folder, LC_ALL=name, PYTHONPATH=folder, PYTHONDONTWRITEBYTECODE="1")
        c = Rig(workers=1, programs={kind: [sys.executable, "-c", SCRIPT] for kind in ("once", "resident")})
        c.config["programs"]["resident"]["resident"] = True
        with c:
            c.take_run(1, 1)
            outputs = {}
            for kind in ("once", "resident"):
                c.ok("reprocess", 1, kind, "--program", kind, "--param", "unit=µs")
                c.ok("wait", 1, "--pass", kind, "--timeout", "60s")
                outputs[kind] = c.ask(SITES[0], "GET", f"/passes/{kind}/streams/s000/frames/0")[1].decode()
            return set(outputs.values()) != {"µs"}, f"for the parameter 'µs' the outputs that were committed as ok are {outputs}"


play(case)
