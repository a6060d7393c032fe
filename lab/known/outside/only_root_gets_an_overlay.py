"""An overlay needs more of its mounter than CAP_SYS_ADMIN, which is all that the launcher
of a worker that is not root keeps. So that worker never gets one.

The program's `dir` has one file that is too large to copy. It is sparse, and the program
reads one line of it. The control's workers are root.
It needs `unshare`, to see that this machine lets the same user mount such an overlay."""

import os
import shutil
import subprocess

from cluster import need
from everyday.common import CONTROL, play, tools
from outside.kit import GROUP, USER, Small, installed


def case():
    tools("unshare")
    with installed({"program/reco": "cat >/dev/null; head -n 1 field-map\n", "program/field-map": "two tesla\n"}) as folder:
        os.truncate(folder / "program/field-map", shutil.disk_usage(folder).total)
        for name in "upper", "work", "shown":
            (folder / name).mkdir()
            os.chown(folder / name, USER, GROUP)
        trial = subprocess.run(
            [
                "unshare",
                "-Urm",
                "mount",
                "-t",
                "overlay",
                "-o",
                "userxattr,volatile,lowerdir=program,upperdir=upper,workdir=work",
                "none",
                "shown",
            ],
            cwd=folder,
            user=USER,
            group=GROUP,
            capture_output=True,
            text=True,
        )
        need(trial.returncode == 0, "this machine gives no overlay to a user: " + trial.stderr)
        c = Small()
        c.config["programs"] = {"prompt": {"command": ["sh", "reco"], "dir": str(folder / "program")}}
        if not CONTROL:
            c.as_node = c.unprivileged
        with c:
            c.take(1, 1)
            row, output = c.output(40)
            if not row:
                return True, f"there is no result after 40 s: {output}"
            return output != "two tesla", f"the result is {row['status']}, and its output is {output!r}"


play(case)
