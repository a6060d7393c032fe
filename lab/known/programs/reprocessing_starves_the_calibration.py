"""The brief: prompt processing drives the next run's calibration, and cannot lag. CAL1.
`reprocess --help`: it uses only the workers that are left idle.

The cluster file has `newest:calibration`, which takes milliseconds to make. A physicist's pass of long
tasks fills the idle workers, and three more runs are taken, five seconds apart.
Each must get the calibration of the run before it. The control's pass has short tasks."""

import time

from cluster import need
from everyday.common import CONTROL, play, say
from programs.kit import Farm

PROGRAMS = {
    "prompt": {"command": ["sh", "-c", "cat >/dev/null; cat ${BUTTERFLY_FILE_GAINS:-/dev/null}"]},
    "fit": {"command": ["sh", "-c", "printf %s $BUTTERFLY_RUN"]},
    "study": {"command": ["sleep", "2" if CONTROL else "600"]},
}
PASSES = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
}


def case():
    with Farm(PROGRAMS, passes=PASSES, slots=10, deadline="60s") as c:
        c.take(1, 200)
        need(c.wait(1, "calibration") == 0, "run 1 has no calibration")
        physicist = (c.dir / "c/secrets/tokens/physicist").read_text().strip()
        need(c.begin("study", token=physicist, program="study") == 201, "the physicist's pass did not begin")
        used = {}
        for run in (2, 3, 4):
            time.sleep(5)
            c.take(run, 20, period=1)
            need(c.wait(run) == 0, f"run {run} did not finish")
            used[run] = {int(output or 0) for output in c.outputs(run).values()}
        say(c.says("pass", "show", 2, "calibration")[1][:300], c.says("status")[1][:900])
        return any(used[run] != {run - 1} for run in used), f"by run, the runs whose calibrations were used: {used}"


play(case)
