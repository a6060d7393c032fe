"""A restored run's prompt pass is as the old run's was. Here nobody opened the old run, and its prompt pass was begun by `reprocess RUN prompt --param gain=3`.
With the argument `defaults`, it was opened with no keys, and the cluster file has given the prompt pass groups since. With `control`, it was opened with that parameter."""
from common import *

DEFAULTS = "defaults" in sys.argv
SAY = ["sh", "-c", "echo gain=$BUTTERFLY_PARAM_GAIN"]
with Rig(programs={"prompt": SAY}, streams=2, buffers=1, workers=1, stores=1) as c:
    if CONTROL or DEFAULTS:
        c.ok("run", "start", 1, "--param", "gain=3")
    for stream in c.info["streams"]:
        send(c, stream, range(3))
    must("the run ends", 60, lambda: c.command("run", "end", 1, "--frames", 3).returncode == 0)
    c.ok("reprocess", 1, "prompt", "--param", "gain=3")
    c.ok("wait", 1)
    must("the run settles", 60, lambda: c.command("bundles", 1).returncode == 0)
    files = []
    for bundle in json.loads(c.ask("ridgeway", "GET", "/bundles")[1]):
        files.append(c.dir / Path(bundle["path"]).name)
        files[-1].write_bytes(c.http("GET", c.info["sites"]["ridgeway"][0] + "/v1/" + bundle["path"])[1])
    if DEFAULTS:
        c.config["passes"] = {"prompt": {"groups": {"first": ["s000"]}}}
        c.write_config()
        restart(c, every(c, "keeper"))
    c.ok("run", "restore", 9001, *files)
    c.ok("wait", 9001)

    def made(run):
        c.run = run
        return {f"{r['stream']}/{r['frame']}": c.ask("ridgeway", "GET", f"/passes/prompt/streams/{r['stream']}/frames/{r['frame']}")[1].decode().strip() for r in c.rows("ridgeway")}

    old, new = made(1), made(9001)
    verdict(old != new, f"`run restore` and `wait` exit 0; the old outputs are {old}, and the restored ones {new}")
