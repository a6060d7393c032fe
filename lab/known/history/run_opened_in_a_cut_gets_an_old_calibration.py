"""CAL1, CAL2: with `newest:`, a prompt pass gets the newest whole calibration, and says so if it has to take an older one.
Corbel is cut off while runs 2 and 3 are taken and calibrated. Run 4 is opened at Corbel, and the cut ends before its first frame.
Run 4 is processed with the calibration of run 2, and run 5 with that of run 3, with no
note, and `wait` exits 0. The control opens run 4 at Ridgeway.
"""

import time

from history.kit import CONTROL, Farm, play
from promises.rig import must, own_network

CHAIN = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "calibration": {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
}
PROGRAMS = {
    "prompt": ["sh", "-c", "cat >/dev/null; cat ${BUTTERFLY_FILE_GAINS:-/dev/null}"],
    "fit": ["sh", "-c", "echo gains of run $BUTTERFLY_RUN"],
}


def case():
    with Farm(PROGRAMS, passes=CHAIN) as c:

        def take(run):
            c.take_run(run, 2)
            c.ok("wait", run, "--pass", "calibration", "--site", "ridgeway", "--timeout", "40s")

        take(1)
        c.cut("corbel")
        time.sleep(6)
        take(2)
        take(3)
        opened = c.command("run", "start", 4, "--site", "ridgeway" if CONTROL else "corbel").returncode
        c.cut(None)
        must("the sites are in touch", 40, c.up_to_date)
        take(4)
        take(5)
        seen = {
            run: (
                c.ok("get", run, "s000", 0, "--pass", "prompt").strip(),
                c.ask_json("pass", "show", run, "prompt")[0].get("notes"),
                c.command("wait", run).returncode,
            )
            for run in (4, 5)
        }
        stale = [run for run, (used, notes, _) in seen.items() if used != f"gains of run {run - 1}" and not notes]
        return bool(stale), f"the opening exited {opened}; " + "; ".join(
            f"run {run} read the {used}, with the notes {notes}, and `wait` exited {code}" for run, (used, notes, code) in seen.items()
        )


own_network()
play(case)
