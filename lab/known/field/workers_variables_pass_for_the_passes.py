"""A pass's parameters and files are fixed when it begins, and its results say what made them.
Corbel's workers start from a shell that still exports BUTTERFLY_PARAM_GAIN, from a trial of the program by hand; sbatch hands that on too.
A run is taken with no parameter, so the program should use its default. With `control` the shell has no such variable."""

import os

from cluster import SITES
from field.kit import CONTROL, play, say
from promises.rig import Rig, give_up


class Submitted(Rig):
    def start(self, nodes):
        for node in nodes:
            if node["role"] == "worker" and node["location"] == "corbel" and not CONTROL:
                os.environ["BUTTERFLY_PARAM_GAIN"] = "7"
            super().start([node])
            os.environ.pop("BUTTERFLY_PARAM_GAIN", None)


def case():
    with Submitted(workers=1, streams=4, programs={"prompt": ["sh", "-c", "sleep 0.2; echo gain ${BUTTERFLY_PARAM_GAIN:-1}"]}) as c:
        c.take_run(1, 10)
        say(c.ok("wait", 1, "--timeout", "60s").strip())
        rows = c.rows(SITES[0])
        wrong = [row for row in rows if c.ok("get", 1, row["stream"], row["frame"], "--pass", "prompt") != "gain 1\n"]
        if wrong:
            say(c.ok("provenance", 1, "prompt", wrong[0]["stream"], wrong[0]["frame"]).strip())
        elif not any(row["site"] == "corbel" for row in rows):
            give_up("Corbel made no result")
        return bool(wrong), f"{len(wrong)} of {len(rows)} outputs of a pass with no parameters were made with one, and are committed as ok"


play(case)
