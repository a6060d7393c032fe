"""programs.md, python.md: a program that works as `reco < frame.raw` works behind a wrapper that gives it the frame on standard input.

The command is `gzip -dc $BUTTERFLY_INPUT | python reco.py`, where reco.py uses `serve`.
With `span`, a wrapper runs `reco.py < FILE` for each input of a task.
Each output must be what the line gives by hand. The control's wrapper unsets BUTTERFLY_INPUTS first."""

import gzip
import sys

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, by_hand, installed

RECO = """import butterfly
butterfly.serve(lambda task: b"%d hits\\n" % task.data.count(b"x"))
"""
SPAN = "span" in sys.argv


def case():
    line = f"gzip -dc $BUTTERFLY_INPUT | {sys.executable} -B reco.py"
    if SPAN:
        line = f"for frame in $BUTTERFLY_INPUT; do {sys.executable} -B reco.py < $frame; done"
    line = "set -eo pipefail; " + ("unset BUTTERFLY_INPUTS; " if CONTROL else "") + line
    with installed({"reco.py": RECO}, package=True) as folder, Farm({"reco": {"command": ["bash", "-c", line], "dir": folder}}) as c:
        c.take(1, 10, data=lambda _, n: (bytes if SPAN else gzip.compress)(b"x" * (100 + n)))
        c.ok("reprocess", 1, "reco", "--program", "reco", *(["--span", 2] if SPAN else []))
        status, made, wrong = c.wait(1, "reco"), c.outputs(1, "reco"), []
        need(len(made) == (10 if SPAN else 20) or not CONTROL and c.fails(1, "reco"), f"there are {len(made)} outputs")
        for (stream, first), output in made.items():
            paths = [c.dir / f"frame.{n}" for n in range(first, first + 1 + SPAN)]
            for n, path in enumerate(paths, first):
                path.write_bytes(c.sent[1, stream, n])
            if output != (wanted := by_hand(folder, ["bash", "-c", line], INPUT=" ".join(map(str, paths)))):
                wrong.append(f"{output} for {wanted}")
        return bool(wrong), f"{len(wrong)} of {len(made)} `ok` outputs are wrong {wrong[:1]}; `wait` exited {status}"


play(case)
