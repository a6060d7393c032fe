"""OUT1: a task's files in `$BUTTERFLY_OUTPUT_DIR` are committed with its output.

A resident program changes to that directory as it starts, and for each frame has ROOT's
way with a file that it cannot create: it complains and goes on.
Every `ok` result must have its file. In the control it changes directory for each frame."""

import sys

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

RECO = f"""import butterfly, os, sys
os.chdir(os.environ["BUTTERFLY_OUTPUT_DIR"])

def reconstruct(task):
    {"os.chdir(task.output_dir)" if CONTROL else ""}
    try:
        with open("hits.root", "wb") as file:
            file.write(task.data)
    except OSError as error:
        print(error, file=sys.stderr)
    return b""

butterfly.serve(reconstruct)
"""


def case():
    with (
        installed({"reco.py": RECO}, package=True) as folder,
        Farm({"prompt": {"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident": True}}) as c,
    ):
        c.take(1, 20)
        status, good = c.wait(1), [row for row in c.listed(1) if row["status"] == "ok"]
        need(len(good) == 40 or not CONTROL and c.fails(1), f"there are {len(good)} outputs")
        bare = sum(not row.get("output_files") for row in good)
        return bare > 0, f"{bare} of {len(good)} `ok` results lack their file; `wait` exited {status}"


play(case)
