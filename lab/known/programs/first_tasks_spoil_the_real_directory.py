"""WRK1: each process has a working directory of its own, so scratch files may have fixed names.

The workers are started in a large directory that has an empty `parts`. The program names
no `dir`, and is `unconfined`, so no overlay can show it.
It appends to parts/hits and prints that. Each output must be its own frame alone. In the
control the program names that directory as its `dir`."""

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed


def case():
    with installed(
        {"reco.sh": "cat >> parts/hits\ncat parts/hits\n", "parts/.keep": "", **{f"geometry/{i}": "" for i in range(300)}}
    ) as folder:
        command = ["sh", "reco.sh"]
        farm = Farm({"prompt": {"command": command, "unconfined": True, **({"dir": folder} if CONTROL else {})}})
        farm.started_in = folder
        with farm as c:
            c.take(1, 10, period=0.2)
            status, made = c.wait(1), c.outputs(1)
            need(len(made) == 20, f"there are {len(made)} outputs")
            wrong = [output for key, output in made.items() if output != c.sent[1, *key]]
            return bool(wrong), f"{len(wrong)} of 20 `ok` outputs have other tasks' frames, as in {wrong[-1:]}; `wait` exited {status}"


play(case)
