"""passes.md: a task "may have 65,536 inputs". PASS14, TAG4.

A run has 8 streams of 8,200 frames. A pass takes every thousandth frame, and a second
merges its 72 outputs with `--span 0 --group 'all=*'`.
That must get its result. To be quick, only the sampled frames are sent, and the others
are recorded as lost. The control's run has 8,100 frames."""

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm

FRAMES = 8100 if CONTROL else 8200


def case():
    with Farm({"merge": {"command": ["cat", "$BUTTERFLY_INPUT"]}}, streams=8) as c:
        c.begin_run(1)
        c.send(1, range(0, FRAMES, 1000))
        c.end_run(1, FRAMES, "--force")
        c.ok("reprocess", 1, "sample", "--every", 1000)
        need(c.wait(1, "sample") == 0 and len(c.outputs(1, "sample")) == 72, "the sample has not 72 outputs")
        begun, words = c.says("reprocess", 1, "merged", "--program", "merge", "--input", "sample", "--span", 0, "--group", "all=*")
        if begun:
            return True, f"the merge of 72 outputs is refused: {words}"
        status, made = c.wait(1, "merged", 20), c.outputs(1, "merged")
        lines = sum(output.count(b"\n") for output in made.values())
        return lines != 72, f"{lines} of 72 outputs were merged, and `wait` exited {status}: {c.says('pass', 'show', 1, 'merged')[1][:260]}"


play(case)
