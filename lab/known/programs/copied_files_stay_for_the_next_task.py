"""WRK1: each process has a working directory of its own, which is removed when it ends.

A wrapper copies its stream's settings into the working directory with `cp -a
settings/STREAM/. .`, and only s000 has a list of dead channels.
No task of s001 may find that list. The control copies with `cp -r`."""

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, by_hand, installed

WRAPPER = f"""#!/bin/sh
set -e
cat >/dev/null
cp {"-r" if CONTROL else "-a"} "settings/$BUTTERFLY_STREAM/." .
echo "gain $(cat gain.txt), dead channels: $(cat dead.txt 2>/dev/null || echo none)"
"""


def case():
    files = {"reco.sh": WRAPPER, "settings/s000/gain.txt": "2", "settings/s000/dead.txt": "7 9", "settings/s001/gain.txt": "3"}
    with installed(files) as folder, Farm({"prompt": {"command": ["sh", "reco.sh"], "dir": folder}}) as c:
        c.take(1, 20, period=0.2)
        status, made = c.wait(1), c.outputs(1)
        need(len(made) == 40, f"there are {len(made)} outputs")
        wanted = {stream: by_hand(folder, ["sh", "reco.sh"], STREAM=stream) for stream in c.info["streams"]}
        wrong = [output for (stream, _), output in made.items() if output != wanted[stream]]
        return bool(wrong), f"{len(wrong)} of s001's 20 `ok` outputs differ from {wanted['s001']}: {set(wrong)}; `wait` exited {status}"


play(case)
