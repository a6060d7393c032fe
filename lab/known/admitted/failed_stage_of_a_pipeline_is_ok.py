"""Bug 869. A program that has given a frame up has no `ok` result.
The first stage of a pipeline writes half its output and exits 3, and the last stage exits 0. `control` sets `pipefail`."""

from admitted.kit import RIDGEWAY, Small
from cluster import need
from everyday.common import CONTROL, play
from promises.rig import soon

STAGE = "echo first half; if grep -q spoiled; then exit 3; fi; echo second half"


def case() -> tuple[bool, str]:
    script = "set -o pipefail; " * CONTROL + f"sh -c '{STAGE}' | cat"
    with Small(programs={"prompt": ["bash", "-c", script]}) as c:
        c.take(1, 4, data=lambda stream, n: b"spoiled" if (stream, n) == ("s000", 2) else b"sound")
        need(soon(120, lambda: len(c.results(RIDGEWAY)) == 8), "not every frame has a result")
        outputs = c.outputs()
        need(outputs.get(("s000", 1)) == b"first half\nsecond half\n", "a sound frame lacks its output")
        status = c.results(RIDGEWAY)["s000", 2][0]
        return status == "ok", f"the frame on which a stage exited 3 is `{status}`, with the output {outputs.get(('s000', 2))}"


play(case)
