"""WRK12: the worker replaces `$BUTTERFLY_INPUT` "and the other variables" in a program's arguments.

The command is `awk -v gain=$BUTTERFLY_PARAM_GAIN ...`, with no shell, and the pass has
`--param gain=3`. The program must get 3, or the cluster file
must be refused. The control runs the same line in a shell."""

import json

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm


def case():
    command = ["awk", "-v", "gain=$BUTTERFLY_PARAM_GAIN", "END { print NR * gain }", "$BUTTERFLY_INPUT"]
    if CONTROL:
        command = ["sh", "-c", "awk -v gain=$BUTTERFLY_PARAM_GAIN 'END { print NR * gain }' $BUTTERFLY_INPUT"]
    with Farm({}) as c:
        c.config["programs"]["scale"] = {"command": command}
        (c.dir / "c/trial.yaml").write_text(json.dumps(c.config))
        checked, words = c.says("cluster", "check", c.dir / "c/trial.yaml")
        if "BUTTERFLY_PARAM_GAIN" in words and not CONTROL:
            return False, f"`cluster check` points it out: {words}"
        need(checked == 0, words)
    with Farm({"scale": {"command": command}}) as c:
        c.take(1, 5)
        c.ok("reprocess", 1, "scaled", "--program", "scale", "--param", "gain=3")
        status, made = c.wait(1, "scaled"), c.outputs(1, "scaled")
        need(len(made) == 10, f"there are {len(made)} outputs")
        wrong = [output for output in made.values() if output != b"3\n"]
        return bool(wrong), f"{len(wrong)} of 10 `ok` outputs were not made with the gain of 3: {set(wrong)}; `wait` exited {status}"


play(case)
