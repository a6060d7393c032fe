"""3947. Run 2 has run 1's calibration. Run 1 is then deleted, or with `cancel` its complete prompt pass is cancelled. A lost frame of
run 1 turns up, so run 2's results are incomplete. The cure that they print is refused, or begins and never gets a result.
With `control`, run 1 is left alone."""

import shlex
import sys
import time

from history.kit import CONTROL, Farm, play, say
from promises.rig import must


def case():
    programs = {
        "prompt": ["sh", "-c", "cat; cat ${BUTTERFLY_FILE_GAINS:-/dev/null}"],
        "fit": ["sh", "-c", "grep -c '\"path\"' $BUTTERFLY_INPUTS"],
    }
    chain = {
        "prompt": {"files": {"gains": "newest:calibration"}},
        "calibration": {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
    }
    with Farm(programs, workers=1, passes=chain) as c:
        c.ok("run", "start", 1)
        assert all(c.put(s, n, b"frame") == 201 for s in ("s000", "s001") for n in range(4) if (s, n) != ("s000", 1))
        c.ok("run", "end", 1, "--frames", 4)
        c.ok("wait", 1, "--pass", "calibration")
        c.take_run(2, 3)
        c.ok("wait", 2, "--pass", "calibration")
        if not CONTROL:
            argv = ("pass", "cancel", 1, "prompt") if "cancel" in sys.argv else ("run", "delete", 1)
            must("run 1 is changed", 30, lambda: c.command(*argv).returncode == 0)
        c.run = 1
        assert c.put("s000", 1, b"late") == 201
        time.sleep(4)
        (c.dir / "gains").write_text("sound gains\n")
        sound = c.ok("file", "put", c.dir / "gains").strip()
        for turn in range(5):
            if c.command("wait", 2, "--timeout", "5s").returncode == 0:
                return False, f"run 2 is whole after {turn} cures"
            cure = next(r["redo"] for r in c.ask_json("results", 2) if r.get("redo"))
            say(cure)
            argv = shlex.split(cure.replace("NEW-PASS", f"cure-{turn}").replace("SOUND-FILE", sound))[1:]
            if (done := c.command(*argv)).returncode:
                return True, f"the cure exits {done.returncode}: {done.stderr.strip()}"
            if argv[0] == "reprocess" and (done := c.command("wait", argv[1], "--pass", argv[2], "--timeout", "25s")).returncode:
                return True, f"the cure does not finish: {done.stderr.strip()}"
        return True, "five cures were not enough"


play(case)
