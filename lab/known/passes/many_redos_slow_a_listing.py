"""Passes within every limit cost a keeper little. Here a physicist begins 94 redos, each of which redoes the one before and distrusts its worker, and lists some of their results.
With the argument `control`, each redoes the first pass."""
from common import *

REDOS, FRAMES = 94, 4

with Small({"prompt": ["head", "-c", "16", "/dev/urandom"]}, streams=2, workers=1, slots=4) as c:
    c.send(range(FRAMES))
    c.end("ridgeway", FRAMES)
    physicist, pid, tasks = c.token("physicist"), c.pick("ridgeway", "keeper")[0]["pid"], 2 * FRAMES
    cpu = lambda: sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    await_("the pass begins", 30, lambda: c.begin("mine", physicist) in (200, 201))
    await_("it has its results", 60, lambda: len(c.rows("ridgeway", "mine")) == tasks)
    c.signal(c.pick("ridgeway", "worker"), signal.SIGKILL)
    for i in range(REDOS):
        redo = {"redoes": "mine" if i == 0 or "control" in sys.argv else f"again{i - 1}", "distrusts": "corbel-worker-0"}
        await_("a redo begins", 30, lambda: c.ask("ridgeway", "PUT", f"/passes/again{i}", json.dumps(redo).encode(), token=physicist)[0] in (200, 201))
    await_("the redos have their results", 90, lambda: all(c.state(f"again{i}").get("done") == tasks for i in reversed(range(REDOS))))
    used = cpu()
    rows = sum(len(c.rows("ridgeway", f"again{i}")) for i in range(0, REDOS, 10))
    each = (cpu() - used) / rows * 1000
    verdict(each > 10, f"each of {rows} results took {each:.1f} ms of the keeper's processor to list")
