"""`wait` exits 0 only when every frame has a result or a loss record. Here one of two buffers is out of reach as a run ends, with frames that it has
acknowledged. The grouped prompt tasks do without those. With the argument `control`, each frame is a task."""
from common import *

own_network()
FRAMES, EARLY = 8, 2
COUNT = ["sh", "-c", 'grep -c path "${BUTTERFLY_INPUTS:-/dev/null}"; true']

with Rig({"prompt": COUNT}, streams=2, buffers=2, workers=1, slots=4, deadline="20s") as c:
    c.ok("run", "start", 1, *([] if CONTROL else ["--group", "all=*"]))
    for stream in ("s000", "s001"):
        send(c, stream, range(EARLY))
    must("the first frames are saved", 60, lambda: all(len(c.saved(site)) == 2 * EARLY for site in SITES))
    port = every(c, "buffer")[1]["addr"].split(":")[1]
    rule = f"meta skgid {{ {', '.join(str(c.group(site)) for site in SITES)} }} tcp dport {port} drop"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut {\nchain out {\ntype filter hook output priority 0\n" + rule + "\n}\n}\n")
    for stream in ("s000", "s001"):
        send(c, stream, range(EARLY, FRAMES))
    must("the run ends", 60, lambda: c.command("run", "end", 1, "--frames", FRAMES).returncode == 0)
    waited = c.command("wait", 1, "--timeout", "45s")
    print(f"`wait` exits {waited.returncode}:", (waited.stdout + waited.stderr).strip())
    rows = c.rows("ridgeway")
    print("inputs done without:", sum(r["missing"] for r in rows), "; results marked incomplete:", sum(r.get("incomplete", False) for r in rows))
    print("the catalog of s001:", c.catalog("ridgeway")["s001"]["unsaved"])
    fetched = c.command("get", 1, "--pass", "prompt", "--dir", c.dir / "out")
    print(f"`get --pass` exits {fetched.returncode}:", (fetched.stdout + fetched.stderr).strip())
    unrecorded = not lost(c, "ridgeway", "s001")
    c.cut(None)
    must("all frames are saved", 60, lambda: len(c.saved("ridgeway")) == 2 * FRAMES)
    again = c.command("wait", 1, "--timeout", "30s")
    print(f"once the buffer is back, `wait` exits {again.returncode}:", (again.stdout + again.stderr).strip())
    verdict(waited.returncode == 0 and unrecorded, f"`wait` exited {waited.returncode} while {FRAMES - EARLY} acknowledged frames were unprocessed, with no loss record")
