"""`reprocess --help`: `--redoes` takes "the program, build, parameters and tasks of this pass". PASS1, TAG4.

A pass covers frames 10 to 14 of one stream. `reprocess 1 again --redoes good` must have those five tasks, and no others.
The control repeats the selection."""

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm


def case():
    with Farm({}) as c:
        c.take(1, 40)
        chosen = ["--streams", "s000", "--frames", "10-14"]
        c.ok("reprocess", 1, "good", *chosen)
        need(c.wait(1, "good") == 0 and len(first := c.outputs(1, "good")) == 5, "the first pass has not five outputs")
        c.ok("reprocess", 1, "again", "--redoes", "good", *(chosen if CONTROL else []))
        status, made = c.wait(1, "again"), c.outputs(1, "again")
        return made != first, f"the redo of a pass of 5 tasks has {len(made)} outputs; `wait` exited {status}"


play(case)
