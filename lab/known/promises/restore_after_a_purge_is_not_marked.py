"""Results that were made with an incomplete calibration never pass for whole. Here run 2 has run 1's, which a corrected end makes incomplete. Run 1 is purged, and run 2 is restored from its bundles.
With the argument `control`, run 1 stays."""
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
    must("run 2 is marked", 60, lambda: "reprocess" in c.command("wait", 2).stderr)
    must("run 2 settles", 60, lambda: c.command("bundles", 2).returncode == 0)
    [bundle] = json.loads(c.ask("ridgeway", "GET", "/bundles")[1])
    file = c.dir / Path(bundle["path"]).name
    file.write_bytes(c.http("GET", c.info["sites"]["ridgeway"][0] + "/v1/" + bundle["path"])[1])
    if not CONTROL:
        must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1, "--force").returncode == 0)
        c.ok("run", "delete", 1, "--now")
    if (restore := c.command("run", "restore", 9002, file)).returncode:
        verdict(False, "it is refused: " + restore.stderr) if "incomplete" in restore.stderr else give_up(restore.stderr)
    waited = c.command("wait", 9002)
    if waited.returncode and "reprocess" not in waited.stderr:
        give_up(waited.stderr)
    c.run = 9002
    verdict(waited.returncode == 0, f"`wait 2` exited 3; `wait 9002` exits {waited.returncode}, with the files {summary(c)['passes'][0]['files']}")
