"""Results that were made with an incomplete calibration never pass for whole. Here a pass over run 2 has run 1's calibration, and is cancelled with no result.
Run 1 is deleted and purged without force, and the pass is then redone. With the argument `control`, run 1 stays."""
from common import *

with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c:
    c.ok("run", "start", 1)
    send(c, "s000", range(4))
    must("run 1 ends", 60, lambda: c.command("run", "end", 1, "--frames", 2, "--force").returncode == 0)
    c.ok("reprocess", 1, "calibration", "--program", "fit", "--span", 0)
    c.ok("wait", 1, "--pass", "calibration")
    c.take_run(2, 2)
    c.stop(every(c, "worker"))
    c.ok("reprocess", 2, "first", "--program", "fit", "--file", "gains=runs/1/passes/calibration/streams/s000/frames/0")
    c.ok("pass", "cancel", 2, "first")
    c.start(every(c, "worker"))
    c.ok("run", "end", 1, "--frames", 4)
    c.ok("wait", 1)
    if not CONTROL:
        must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
        c.ok("run", "delete", 1, "--now")
    c.ok("reprocess", 2, "second", "--redoes", "first")
    passes = soon(10, lambda: c.command("wait", 2, "--pass", "second").returncode == 0)
    verdict(passes, f"`wait` {'exits' if passes else 'does not exit'} 0 on a redo that was made with the incomplete calibration")
