"""A pass takes the build that most workers have. Here two workers of six have an old build, and the others are down as the pass begins."""
from common import *

with Small({"prompt": ["reconstruct"]}, streams=1, workers=3, deadline="15m", opened=False) as c:
    workers = [node for node in c.nodes if node["role"] == "worker"]
    stale, others = workers[:2], workers[2:]
    c.signal(workers, signal.SIGKILL)
    for worker in workers:  # each has its machine's own software
        program = c.dir / worker["name"] / "reconstruct"
        program.parent.mkdir()
        program.write_text(f"#!/bin/sh\necho {'old' if worker in stale else 'new'}\n")
        program.chmod(0o755)
        worker["argv"] = ["env", f"PATH={program.parent}:{os.environ['PATH']}", *worker["argv"]]
    time.sleep(5)  # for the keepers to miss them
    c.start(stale)
    await_("the run opens", 30, lambda: c.open() in (200, 201))
    c.send([0])
    within(20, lambda: c.rows("ridgeway"))
    c.start(others)
    c.send([1])
    output = await_("the second frame has an output", 60, lambda: c.output("prompt", "s000", 1)).decode().strip()
    verdict(output == "old", f"two workers of six have the old build, and the pass uses the {output} one")
