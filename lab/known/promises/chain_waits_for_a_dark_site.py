"""With one site dark, results go on. Here one frame is never sent, the prompt pass has groups, and a calibration reads its outputs. The next run needs that calibration.
With the argument `control`, every frame is sent."""
from common import *

GRACE = 4
JOIN = ["sh", "-c", 'xargs -r cat < "$0"', "$BUTTERFLY_INPUT_LIST"]

with Rig({"prompt": JOIN}, streams=2, buffers=1, workers=1, deadline="12s", store_grace=f"{GRACE}s") as c:
    c.ok("run", "start", 1, "--group", "all=*")
    c.ok("reprocess", 1, "cal", "--input", "prompt", "--span", 0)
    c.stop(c.pick("corbel"))
    send(c, "s000", range(3))
    send(c, "s001", range(3) if CONTROL else (0, 2))
    must("the run ends", 60, lambda: c.command("run", "end", 1, "--frames", 3, "--site", "ridgeway").returncode == 0)
    must("the calibration has its result", 90, lambda: c.rows("ridgeway", "cal"))
    start = lambda: c.command("run", "start", 2, "--file", "g=last:cal", "--site", "ridgeway")
    if soon(5 * GRACE, lambda: start().returncode == 0):
        verdict(False, "the next run is open")
    refused = start()
    if "neither stored nor recorded as lost" not in refused.stderr:
        give_up(refused.stderr)
    verdict(True, f"{5 * GRACE} s after the calibration's result, `run start` exits {refused.returncode}: {' '.join(refused.stderr.split())}")
