"""WRK2: relative paths read what they would read in the program's `dir`.

The program takes the newest of six directories under `calib`, by `ls -t`. With `ctime` it
takes the newest of six files, by Python's getctime.
Each output must be what the program prints in `dir` itself. The control names `calib` by an absolute path."""

import subprocess
import sys
import time

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

BY_CTIME = "ctime" in sys.argv
NAMES = ["cosmics", "laser", "pedestals", "physics", "pulser", "source"]


def case():
    with installed({"calib/.keep": ""}) as folder:
        for name in NAMES:
            path = folder / "calib" / (name + ".txt" if BY_CTIME else name + "/gains.txt")
            path.parent.mkdir(exist_ok=True)
            path.write_text(name)
            time.sleep(1.1)
        calib = folder / "calib" if CONTROL else "calib"
        command = ["sh", "-c", f'cat >/dev/null; cat "{calib}/$(ls -t {calib} | head -1)/gains.txt"']
        if BY_CTIME:
            command = [
                sys.executable,
                "-c",
                f"import glob, os; print(open(max(glob.glob('{calib}/*.txt'), key=os.path.getctime)).read(), end='')",
            ]
        wanted = subprocess.run(command, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True).stdout
        need(wanted == b"source", f"by hand it takes {wanted}")
        with Farm({"prompt": {"command": command, "dir": folder}}) as c:
            c.take(1, 10)
            status, made = c.wait(1), c.outputs(1)
            need(len(made) == 20, f"there are {len(made)} outputs")
            wrong = [output for output in made.values() if output != wanted]
            return bool(
                wrong
            ), f"{len(wrong)} of 20 `ok` outputs used another calibration than {wanted}: {set(wrong)}; `wait` exited {status}"


play(case)
