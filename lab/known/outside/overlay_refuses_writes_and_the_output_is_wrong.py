"""A `dir` of over 255 paths is shown by an overlay, in a user namespace that maps only the worker's own user and group.
Linux cannot copy up a file or directory with any other owner or group, so a write there fails with EOVERFLOW.

The worker is not root, as in the shipped units. The program's dir is the worker's own,
with the experiment's group, of which the worker is a member.
The program writes its settings to a file there, and then reads them. The control's dir has 20 more files in place of 300.

This passes for as long as only_root_gets_an_overlay.py fails, and guards its mend."""

import subprocess

from cluster import need
from everyday.common import CONTROL, play, say
from outside.kit import EXPERIMENT, USER, Small, installed

PROGRAM = """#!/bin/sh
cat >/dev/null
echo "gain of run $BUTTERFLY_RUN" >settings/gain
cat settings/gain
"""


def case():
    files = {"reco": PROGRAM, "settings/gain": "default gain\n", **{f"geometry/{i}": "x" for i in range(20 if CONTROL else 300)}}
    with installed(files) as folder:
        subprocess.run(["chown", "-R", f"{USER}:{EXPERIMENT}", folder], check=True)
        c = Small()
        c.config["programs"] = {"prompt": {"command": ["sh", "reco"], "dir": str(folder)}}
        c.as_node = c.unprivileged
        with c:
            c.take(1, 1)
            row, output = c.output(60)
            need(row, f"there is no result: {output}")
            say("log:", c.says("log", 1, "s000", 0, "--pass", "prompt")[1])
            return output != "gain of run 1", f"the result is {row['status']}, and its output is {output!r}"


play(case)
