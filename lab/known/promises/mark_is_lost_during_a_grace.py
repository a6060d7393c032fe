"""Results that were made with an incomplete calibration never pass for whole. Here run 2 is in its grace while run 1, whose calibration it has, is deleted and purged. Then it is undeleted.
Nothing is forced, and the correction comes first. With the argument `control`, run 2 is not deleted."""
from common import *

with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c:
    c.ok("run", "start", 1)
    send(c, "s000", range(4))
    c.ok("run", "end", 1, "--frames", 2, "--force")
    c.ok("reprocess", 1, "calibration", "--program", "fit", "--span", 0)
    c.ok("wait", 1, "--pass", "calibration")
    c.take_run(2, 2, "--file", "gains=1:calibration")
    c.ok("wait", 2)
    c.ok("run", "end", 1, "--frames", 4)
    c.ok("wait", 1)
    must("run 2 is marked", 60, lambda: "reprocess" in c.command("wait", 2).stderr)
    must("both runs settle", 60, lambda: all(c.command("bundles", run).returncode == 0 for run in (1, 2)))
    if not CONTROL:
        c.ok("run", "delete", 2)
    if (delete := c.command("run", "delete", 1)).returncode:
        verdict(False, delete.stderr) if "incomplete" in delete.stderr else give_up(delete.stderr)
    c.ok("run", "delete", 1, "--now")
    c.ok("run", "undelete", 2)
    waited = c.command("wait", 2)
    verdict(waited.returncode == 0, f"`wait 2` exited 3 before run 2 was deleted, and exits {waited.returncode} now that it is back")
