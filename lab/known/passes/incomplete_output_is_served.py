"""An incomplete output does not pass for whole. Here a task is made without a frame that comes later, and its output is then read by plain HTTP."""
from common import *

with Small({"prompt": JOIN}, {"prompt": {"groups": {"all": ["*"]}}}, streams=2, workers=1) as c:
    c.send([0, 2])
    c.send([1], ["s001"])
    c.end("ridgeway", 3)
    c.cli("wait 1 --timeout 90s", must=True)
    c.send([1], ["s000"])
    await_("the pass is incomplete", 30, lambda: c.cli("wait 1").returncode == 3)
    output = c.output("prompt", "all", 1)
    verdict(output == b"s001/1\n", f"wait exits 3, but plain HTTP serves {output} for both streams' frame 1")
