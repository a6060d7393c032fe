"""After `revoke` and `redo WORKER`, none of that worker's results passes for whole. Here run 1 is in its grace during the redo, and is then undeleted. Run 2 has its calibration.
With the argument `end`, run 1 was ended too soon instead, and is corrected afterwards. With `control`, neither is so."""
from common import *

END = "end" in sys.argv
with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c:
    thief, honest = every(c, "worker")
    c.stop([honest])
    c.take_run(1, 4)
    c.ok("wait", 1)
    if not END:
        c.ok("reprocess", 1, "calibration", "--program", "fit", "--span", 0)
        c.ok("wait", 1, "--pass", "calibration")
    c.ok("revoke", thief["name"])
    c.start([honest])
    if END:
        c.ok("run", "end", 1, "--frames", 2, "--force")
    else:
        c.take_run(2, 2, "--file", "gains=1:calibration")
        c.ok("wait", 2)
        if not CONTROL:
            must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
    redo = c.command("redo", thief["name"])
    print("redo exits", redo.returncode, redo.stdout, redo.stderr)
    if "no keeper could confirm" in redo.stderr:
        give_up("the ledger was away")
    if redo.returncode:
        verdict(False, "the redo does not claim to be done")
    if END:
        c.ok("run", "end", 1, "--frames", 4)
    elif not CONTROL:
        c.ok("run", "undelete", 1)
    time.sleep(5)
    whole = {}
    for run in (1,) if END else (1, 2):
        c.run = run
        whole[run] = [r["frame"] for r in c.rows("ridgeway") or give_up("no results") if not r.get("incomplete") and (run == 2 or r["worker"].startswith(thief["name"]))]
        print(f"`wait {run}` exits", c.command("wait", run).returncode)
    verdict(any(whole.values()), f"these frames' results are the revoked worker's, or rest on its calibration, and pass for whole: {whole}")
