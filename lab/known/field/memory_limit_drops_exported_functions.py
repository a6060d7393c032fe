"""A program inherits the worker's environment, less any token.
Workers start from a shell that exports the function `module`, as Lmod and Environment Modules do. One bash wrapper, which loads release 2
and runs `reco`, is listed with a `memory` limit. With `control` it has none. This needs a /bin/sh that is dash, as on Debian and Ubuntu."""

import os
import subprocess
import tempfile
from pathlib import Path

from cluster import SITES
from field.kit import CONTROL, play, say
from promises.rig import Rig, give_up


def case():
    if os.path.basename(os.path.realpath("/bin/sh")) != "dash":
        give_up("/bin/sh is not dash")
    with tempfile.TemporaryDirectory() as software:
        scripts = {
            "1/reco": "#!/bin/sh\necho release 1",
            "2/reco": "#!/bin/sh\necho release 2",
            "wrapper": "#!/bin/bash\nmodule load 2\nreco",
        }
        for name, text in scripts.items():
            Path(software, name).parent.mkdir(exist_ok=True)
            Path(software, name).write_text(text + "\n")
            Path(software, name).chmod(0o755)
        os.environ["PATH"] = f"{software}/1:{os.environ['PATH']}"
        os.environ["BASH_FUNC_MODULE%%"] = f"() {{ PATH={software}/$2:$PATH\n}}"  # what `export -f module` makes
        by_hand = subprocess.check_output([f"{software}/wrapper"], text=True)
        if by_hand != "release 2\n":
            give_up("the wrapper does not work by hand")
        c = Rig(workers=1)
        c.config["programs"]["prompt"] = {"command": [f"{software}/wrapper"], **({} if CONTROL else {"memory": "4GB"})}
        with c:
            c.take_run(1, 3)
            waited = c.command("wait", 1, "--timeout", "60s")
            say(f"wait exits {waited.returncode}: {waited.stdout.strip()}{waited.stderr.strip()}")
            outputs = [c.ok("get", 1, row["stream"], row["frame"], "--pass", "prompt") for row in c.rows(SITES[0]) if row["status"] == "ok"]
            if not outputs:
                give_up("there is no output")
            say("a task's log:", c.command("log", 1, "s000", 0).stdout.strip().replace(software, "..."))
            wrong = [output for output in outputs if output != by_hand]
            return (
                bool(wrong),
                (
                    f"{len(wrong)} of {len(outputs)} outputs that were committed as "
                    f"ok differ from the wrapper's own {by_hand!r}: {set(wrong) or ''}"
                ),
            )


play(case)
