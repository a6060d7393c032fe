"""python.md: the same script works for one frame, resident or shared.

A script smears each frame with numpy's generator, which it makes once, as it loads. Under
`shared: true` no two tasks may draw the same number.
It needs numpy. The control is `resident: true`."""

import subprocess
import sys

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

RECO = """import butterfly, numpy
generator = numpy.random.default_rng()
butterfly.serve(lambda task: repr(generator.normal()).encode())
"""


def case():
    need(subprocess.run([sys.executable, "-c", "import numpy"]).returncode == 0, "numpy is not installed")
    with (
        installed({"reco.py": RECO}, package=True) as folder,
        Farm({"prompt": {"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident" if CONTROL else "shared": True}}) as c,
    ):
        c.take(1, 20)
        status, made = c.wait(1), c.outputs(1)
        need(len(made) == 40 or not CONTROL and c.fails(1), f"there are {len(made)} outputs")
        return len(set(made.values())) < len(
            made
        ), f"{len(made)} `ok` tasks drew {len(set(made.values()))} different numbers; `wait` exited {status}"


play(case)
