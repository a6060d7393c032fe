"""Results that were made with an incomplete calibration never pass for whole. Here run 1, which has that calibration, is deleted once the only pass that used it is cancelled.
A new pass over run 2 names it during the grace, and run 1 is then purged. Nothing is forced but the first end. With the argument `control`, run 1 is not purged."""
from common import *

GAINS = "gains=runs/1/passes/calibration/streams/s000/frames/0"

with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c:
    c.ok("run", "start", 1)
    send(c, "s000", range(4))
    must("run 1 ends", 60, lambda: c.command("run", "end", 1, "--frames", 2, "--force").returncode == 0)
    c.ok("reprocess", 1, "calibration", "--program", "fit", "--span", 0)
    c.ok("wait", 1, "--pass", "calibration")
    c.take_run(2, 2)
    c.stop(every(c, "worker"))
    c.ok("reprocess", 2, "first", "--file", GAINS)
    c.ok("pass", "cancel", 2, "first")
    c.start(every(c, "worker"))
    c.ok("run", "end", 1, "--frames", 4)
    c.ok("wait", 1)
    must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
    if (begun := c.command("reprocess", 2, "second", "--file", GAINS)).returncode:
        verdict(False, begun.stderr) if "incomplete" in begun.stderr else give_up(begun.stderr)
    wait = lambda: c.command("wait", 2, "--pass", "second")
    must("the new pass is marked", 60, lambda: "reprocess" in wait().stderr)
    if not CONTROL and (purge := c.command("run", "delete", 1, "--now")).returncode:
        verdict(False, purge.stderr) if "incomplete" in purge.stderr else give_up(purge.stderr)
    passes = soon(5, lambda: wait().returncode == 0)
    verdict(passes, f"`wait` exited 3 on the new pass during run 1's grace, and now exits {wait().returncode}")
