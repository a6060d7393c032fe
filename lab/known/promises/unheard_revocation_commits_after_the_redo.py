"""After `revoke` and `redo WORKER`, none of that worker's results passes for whole. Here Corbel reaches the ledger and nothing else, so it does not hear of the revocation.
Its worker finishes its tasks once both commands have returned. With the argument `control`, `redo` is repeated after the link has returned. It needs root."""
from common import *

own_network()
WORKER = "corbel-worker-0"

with tempfile.TemporaryDirectory() as folder, Rig({"gated": ["sh", "-c", f"until [ -e {folder}/gate ]; do sleep 0.1; done; cat"]}, streams=1, buffers=1, workers=1) as c:
    c.take_run(1, 2)
    c.ok("wait", 1)
    must("both sites have the frames", 30, lambda: c.command("gaps", 1).returncode == 0)
    c.stop(c.pick("ridgeway", "worker"))
    c.ok("reprocess", 1, "x", "--program", "gated")
    must("the worker has tasks", 30, lambda: json.loads(c.ok("status", "--site", "corbel", "--json"))["workers"]["corbel"]["busy"])
    ports = lambda there: ", ".join(n["addr"].split(":")[1] for n in c.nodes if "addr" in n and (n["location"] == "corbel") == there)
    rules = f"meta skgid {c.group('corbel')} tcp dport {{ {ports(False)} }} drop\nmeta skgid != {c.group('corbel')} tcp dport {{ {ports(True)} }} drop"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut {\nchain out {\ntype filter hook output priority 0\n" + rules + "\n}\n}\n")
    time.sleep(6)  # questions that were under way are still answered
    print(c.ok("revoke", WORKER, "--site", "ridgeway"), c.ok("redo", WORKER, "--site", "ridgeway"), end="")
    Path(folder, "gate").touch()
    soon(30, lambda: c.rows("ridgeway", "x"))
    c.cut(None)
    if CONTROL:
        time.sleep(10)
        must("the redo is repeated", 60, lambda: c.command("redo", WORKER).returncode == 0)
    whole = lambda: [r["frame"] for r in c.rows("ridgeway", "x") if r["worker"] == WORKER and not r.get("incomplete")]
    soon(5, lambda: not whole())
    verdict(whole(), f"these frames' results are the revoked worker's, and pass for whole: {whole()}")
