"""A function that `butterfly.serve` calls gives a frame up with `sys.exit()`, itself or in a library. It returns nothing, yet the result is `ok`, with an empty output.

    (none)   one process a frame
    control  the same script as a resident program, where the frame fails
"""
from common import *

SCRIPT = f"""
import sys
sys.path.insert(0, {str(Path(__file__).resolve().parents[3] / "python/src/butterfly")!r})
from program import serve  # butterfly.serve, without the package's dependencies

def reconstruct(task):
    if task.frame == 1:
        print("this frame has no header")
        sys.exit()
    return task.data

serve(reconstruct)
"""

with Small({"prompt": {"command": [sys.executable, "-B", "-c", SCRIPT], "resident": "control" in sys.argv}}, streams=1) as c:
    c.send(range(6))
    c.end("ridgeway", 6)
    c.cli("wait 1 --timeout 80s")
    rows = {r["frame"]: r for r in c.rows("ridgeway")}
    setup(len(rows) == 6 and c.output("prompt", "s000", 0) == b"s000/0\n", "the pass did not finish")
    verdict(rows[1]["status"] == "ok", f"the frame for which the function never returned is {rows[1]['status']}, with {rows[1]['size']} bytes")
