"""WRK2, PASS13: relative paths read what they would in the program's `dir`, and every result names the build that made it.

A resident program is installed as `current -> v1`.
Between two runs, with the workers idle, the link is pointed at `v2`, which was installed beforehand.
The second run's results name the new build, and must be its work. With `constants` only a link to a calibration is moved, under a program
that starts for each frame. The control renames the directories in place of moving a link."""

import contextlib
import shutil
import sys
import time
from pathlib import Path

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, by_hand, installed

CONSTANTS = "constants" in sys.argv
RECO = """import butterfly
butterfly.serve(lambda task: b"made by %s")
"""


def point(folder, target):
    if CONTROL:
        with contextlib.suppress(FileNotFoundError):
            (folder / "current").rename(folder / "before")
        shutil.copytree(folder / target, folder / "current")
    else:
        (folder / "next").symlink_to(target)
        (folder / "next").rename(folder / "current")


def case():
    files = {
        f"{v}/{name}": text
        for v in ("v1", "v2")
        for name, text in {
            "reco.py": RECO % v,
            "gains.txt": f"made by {v}",
            "butterfly.py": Path("python/src/butterfly/program.py").read_text(),
        }.items()
    }
    with installed(files) as folder:
        point(folder, "v1")
        command = ["sh", "-c", "cat >/dev/null; cat current/gains.txt"] if CONSTANTS else [sys.executable, "-B", "current/reco.py"]
        with Farm({"prompt": {"command": command, "dir": folder, "resident": not CONSTANTS}}) as c:
            c.take(1, 10)
            need(c.wait(1) == 0 and set(c.outputs(1).values()) == {b"made by v1"}, "run 1 was not made by v1")
            point(folder, "v2")
            if CONSTANTS:
                c.take(2, 20, period=1)
            else:
                time.sleep(10)
                c.take(2, 20, period=0.2)
            status, made, wanted = c.wait(2), c.outputs(2), by_hand(folder, command)
            need(wanted == b"made by v2" and len(made) == 40, f"run 2 has {len(made)} outputs")
            old, new = ({row["program_id"] for row in c.listed(run)} for run in (1, 2))
            need(CONSTANTS or not old & new, "run 2 did not take the new build")
            wrong = sum(output != wanted for output in made.values())
            return (
                wrong > 0,
                f"{wrong} of 40 `ok` outputs of run 2 were made by v1; their program_id is {new}, v1's is {old}; `wait` exited {status}",
            )


play(case)
