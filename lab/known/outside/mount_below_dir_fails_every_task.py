"""Linux refuses an overlay of a directory that has a mount below it. A worker tries that once, and remembers for ever that it worked.

After a first run, something is mounted below the program's large `dir`, as an automounter
or an operator would. In the control it is there from the start."""

import subprocess

from cluster import need, until
from everyday.common import CONTROL, play, say
from outside.kit import Small, installed, own
from promises.rig import soon


def case():
    with installed(
        {"reco.sh": "cat >/dev/null; cat geometry/7\n", "volume/.keep": "", **{f"geometry/{i}": "seven" for i in range(300)}}
    ) as folder:
        c = Small()
        c.config["programs"] = {"prompt": {"command": ["sh", "reco.sh"], "dir": str(folder)}}

        def mount():
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "none", folder / "volume"], check=True)

        try:
            CONTROL and mount()
            with c:
                c.take(1, 12, size=100)
                until("the first run is processed", 60, lambda: len(c.rows("ridgeway")) == 12)
                need(all(row["status"] == "ok" for row in c.rows("ridgeway")), "the first run failed")
                need(len({row["worker"] for row in c.rows("ridgeway")}) == 2, "one worker had no task")
                CONTROL or mount()
                c.take(2, 3, size=100)
                soon(50, lambda: len(c.rows("ridgeway")) == 3)
                states = [row["status"] for row in c.rows("ridgeway")]
                say("pass:", c.says("pass", "show", 2, "prompt")[1])
                return states != ["ok"] * 3, f"the second run's three frames have the results {states}"
        finally:
            subprocess.run(["umount", "--lazy", "--quiet", folder / "volume"])


own("--mount")
play(case)
