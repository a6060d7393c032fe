"""CAL3: `newest:` skips a calibration that had no input.

The cluster file has the chain of passes.md: prompt, `minutes` and `calibration`. Run 1 is
sound, and none of run 2's frames arrives, so all are recorded as lost.
Run 3 must get run 1's calibration. In the control `calibration` reads the prompt pass directly."""

from cluster import need, until
from everyday.common import CONTROL, play, say
from programs.kit import Farm

ADD = "cat $BUTTERFLY_INPUT /dev/null | awk '{ n += $1 } END { print n + 0 }'"
PROGRAMS = {
    "prompt": {
        "command": ["sh", "-c", 'cat >/dev/null; echo "1 frame, with a calibration of $(cat ${BUTTERFLY_FILE_GAINS:-/dev/null}) frames"']
    },
    "add": {"command": ["sh", "-c", ADD]},
}
PASSES = {
    "prompt": {"files": {"gains": "newest:calibration"}},
    "minutes": {"program": "add", "input": "prompt", "span": 5},
    "calibration": {"program": "add", "input": "prompt" if CONTROL else "minutes", "span": 0, "groups": {"all": ["*"]}},
}


def case():
    with Farm(PROGRAMS, passes=PASSES) as c:
        c.take(1, 10)
        need(c.wait(1, "calibration") == 0 and c.outputs(1, "calibration") == {("all", 0): b"20\n"}, "run 1 has no calibration")
        c.begin_run(2)
        c.end_run(2, 10, "--force")
        until("run 2's calibration has a result", 90, lambda: c.listed(2, "calibration"))
        c.wait(2, "calibration", 20)
        say("run 2's calibration:", c.listed(2, "calibration"))
        c.take(3, 10)
        status, made = c.wait(3), c.outputs(3)
        need(len(made) == 20, f"run 3 has {len(made)} outputs")
        say(c.says("pass", "show", 3, "prompt")[1])
        wrong = sum(b"of 20 frames" not in output for output in made.values())
        return (
            wrong > 0,
            f"{wrong} of run 3's 20 `ok` outputs were not made with run 1's calibration: {set(made.values())}; `wait` exited {status}",
        )


play(case)
