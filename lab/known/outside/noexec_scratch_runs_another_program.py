"""A small `dir` is copied into the worker's scratch directory. If that is mounted noexec,
as a hardened /tmp or /data is, no copy can be run.

The program puts its own bin/ first on its PATH, and so gets the system's tool of the same
name. With `direct`, it names its tool by a relative path.
The control's scratch is mounted without noexec. A refusal that names noexec passes too. It needs `unshare`."""

import subprocess
import sys

from everyday.common import CONTROL, play
from outside.kit import Small, installed, own

PROGRAM = """PATH=$PWD/bin:$PATH
cat >/dev/null
echo 7 | factor
"""


def case():
    with installed({"reco.sh": PROGRAM, "bin/factor": "#!/bin/sh\necho calibrated\n"}) as folder:
        c, mounts = Small(), []
        c.config["programs"] = {
            "prompt": {"command": ["sh", "-c", "bin/factor"] if "direct" in sys.argv else ["sh", "reco.sh"], "dir": str(folder)}
        }

        def as_node(node):
            if node["role"] == "worker":
                mounts.append(c.dir / "c" / node["dir"])
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G" + ",noexec" * (not CONTROL), "none", mounts[-1]], check=True)
            return {}

        c.as_node = as_node
        with c:
            try:
                c.take(1, 1)
                row, output = c.output(40)
            finally:
                c.stop(c.role("worker"))
                subprocess.run(["umount", "--lazy", *mounts])
            if not row:
                told = output + "".join((c.dir / "logs" / n["name"]).read_text() for n in c.role("worker"))
                return "noexec" not in told, f"there is no result after 40 s: {output}"
            return output != "calibrated", f"the result is {row['status']}, and its output is {output!r}"


own("--mount")
play(case)
