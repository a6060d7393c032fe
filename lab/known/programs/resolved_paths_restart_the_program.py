"""WRK2, B6: relative paths read what they would in `dir`, also through `..`, and a prompt result comes within the deadline.

The program reads 400 small files in `../calib`, each through Path.resolve(), which takes it
a few milliseconds. The deadline is 60 s, and the workers are idle.
With `git`, `dir` is a folder of a checkout of 400 files, and the program prints `git
describe --always --dirty`. The control leaves out resolve(), or --dirty."""

import subprocess
import sys
import time

from everyday.common import CONTROL, play, say, tools
from programs.kit import Farm, by_hand, installed

GIT, FILES = "git" in sys.argv, 400
RECO = f"""from pathlib import Path
print(sum(int(Path(f"../calib/module{{i}}.txt"){"" if CONTROL else ".resolve()"}.read_text()) for i in range({FILES})))
"""


def case():
    with installed({"reco.py": RECO, **{f"../calib/module{i}.txt": str(i) for i in range(FILES)}}) as folder:
        command = [sys.executable, "-S", "reco.py"]
        if GIT:
            tools("git")
            subprocess.run(
                "git init -q . && git add . && git -c user.name=ci -c user.email=ci@example.org commit -qm first",
                shell=True,
                cwd=folder.parent,
                check=True,
            )
            command = ["git", "describe", "--always", *([] if CONTROL else ["--dirty"])]
        began = time.monotonic()
        wanted = by_hand(folder, command)
        took = time.monotonic() - began
        with Farm({"prompt": {"command": command, "dir": folder}}, deadline="60s") as c:
            c.take(1, 2)
            began = time.monotonic()
            status, made = c.wait(1, seconds=90), c.outputs(1)
            right = sum(output == wanted for output in made.values())
            restarts = sum((c.dir / "logs" / n["name"]).read_text().count("running a task again") for n in c.role("worker"))
            say(c.says("pass", "show", 1, "prompt")[1][:600])
            late = time.monotonic() - began
            return (
                right < 4 or late > 60,
                (
                    f"{right} of 4 frames have the right result after {late:.0f} s and "
                    f"{restarts} restarts; by hand it takes {took:.1f} s; `wait` exited {status}"
                ),
            )


play(case)
