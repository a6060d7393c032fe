"""After `butterfly revoke WORKER` and `butterfly redo WORKER`, no result of that worker passes for whole. Here Corbel is cut off while its worker finishes some tasks,
the worker is given a new certificate between the two commands while it runs, and the link returns. Ridgeway's worker is away until then, as it might be busy. With the argument `control`, it is stopped first, as docs/operations.md says."""
from common import *

own_network()
WORKER = "corbel-worker-0"
with Rig(programs={"slow": ["sh", "-c", "sleep 4; head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, slots=4) as c:
    c.take_run(1, 4)
    c.ok("wait", 1)
    must("both sites have the frames", 30, lambda: c.command("gaps", 1).returncode == 0)
    honest = c.pick("ridgeway", "worker")
    c.stop(honest)
    c.ok("reprocess", 1, "x", "--program", "slow")
    busy = lambda: json.loads(c.ok("status", "--site", "corbel", "--json"))["workers"]["corbel"]["busy"]
    must("the worker has tasks", 30, busy)
    c.cut("corbel")
    time.sleep(10)
    print(c.ok("revoke", WORKER, "--site", "ridgeway"), end="")
    if CONTROL:
        c.stop(c.pick("corbel", "worker"))
    c.ok("init", "--cluster", c.dir / "c/cluster.yaml", "--renew", WORKER)
    time.sleep(3)
    print(c.ok("redo", WORKER), end="")
    if c.rows("ridgeway", "x"):
        give_up("a result came before the cut")
    c.cut(None)
    soon(25, lambda: c.rows("ridgeway", "x"))
    c.start(honest)
    must("the pass has its results", 60, lambda: len(c.rows("ridgeway", "x")) == 4)
    waited = c.command("wait", 1, "--pass", "x", "--timeout", "30s")
    whole = [r["frame"] for r in c.rows("ridgeway", "x") if r["worker"] == WORKER and not r.get("incomplete")]
    verdict(whole, f"of the revoked worker's results, {whole} pass for whole, and `wait` exits {waited.returncode}: {waited.stdout.strip()}")
