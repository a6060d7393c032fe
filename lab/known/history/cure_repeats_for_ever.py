"""7020. Each span of run 1 has the calibration of the span before, and run 2 has the last. The prompt pass of run 1 is
cancelled while it owes a result in its first span. Run 2 then prints one cure again and again, which changes nothing.
With `control`, the pass is resumed instead."""

import shlex

from history.kit import CONTROL, Farm, play, say
from promises.rig import must


def case():
    programs = {
        "prompt": ["sh", "-c", "cat; cat ${BUTTERFLY_FILE_GAINS:-/dev/null}"],
        "fit": ["sh", "-c", "grep -c '\"path\"' $BUTTERFLY_INPUTS"],
    }
    chain = {
        "prompt": {"files": {"gains": "newest:calibration"}},
        "calibration": {"program": "fit", "input": "prompt", "span": 2, "groups": {"all": ["*"]}},
    }
    with Farm(programs, workers=1, passes=chain) as c:

        def cure():
            return next((r["redo"] for r in c.ask_json("results", 2) if r.get("redo")), "")

        c.ok("run", "start", 1)
        assert all(c.put(s, n, b"frame") == 201 for s in ("s000", "s001") for n in range(4) if (s, n) != ("s000", 1))
        must("run 1 ends", 60, lambda: c.command("run", "end", 1, "--frames", 4).returncode == 0)
        c.ok("wait", 1, "--pass", "calibration")
        c.take_run(2, 2)
        c.ok("wait", 2, "--pass", "calibration")
        c.ok("pass", "pause", 1, "prompt")
        c.run = 1
        assert c.put("s000", 1, b"late") == 201
        must("run 2 is incomplete", 60, cure)
        c.ok("pass", "resume" if CONTROL else "cancel", 1, "prompt")
        must("the cure is a redo", 60, lambda: "reprocess" in cure())
        (c.dir / "gains").write_text("sound gains\n")
        sound = c.ok("file", "put", c.dir / "gains").strip()
        for turn in range(8):
            if c.command("wait", 2, "--timeout", "10s").returncode == 0:
                return False, f"run 2 is whole after {turn} cures"
            say(command := cure())
            argv = shlex.split(command.replace("NEW-PASS", f"cure-{turn}").replace("SOUND-FILE", sound))[1:]
            c.ok(*argv)
            c.command("wait", argv[1], "--pass", argv[2], "--timeout", "25s")
        return True, f"eight cures were not enough, and the next is `{cure()}`"


play(case)
