"""After `revoke` and `redo WORKER`, none of that worker's results passes for whole. Here run 1 is in its grace during the redo, which says so and exits 3.
The run is then undeleted, and nobody repeats the command. With the argument `control`, the run is not deleted."""
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    thief, honest = every(c, "worker")
    c.stop([honest])
    c.take_run(1, 2)
    c.ok("wait", 1)
    c.ok("revoke", thief["name"])
    c.start([honest])
    if not CONTROL:
        must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
    redo = c.command("redo", thief["name"])
    print("redo exits", redo.returncode, redo.stdout, redo.stderr)
    if redo.returncode and "can still be undeleted" not in redo.stdout + redo.stderr:
        give_up("the redo failed for another reason")
    if not CONTROL:
        c.ok("run", "undelete", 1)
    must("the results are listed", 30, lambda: c.rows("ridgeway"))
    whole = lambda: [r["frame"] for r in c.rows("ridgeway") or give_up("no results") if r["worker"].startswith(thief["name"]) and not r.get("incomplete")]
    soon(3, lambda: not whole())
    verdict(whole(), f"these frames' results are the revoked worker's, and pass for whole: {whole()}")
