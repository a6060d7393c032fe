"""A gap becomes a loss record only when every store has denied the frame, never on silence. Here a store has been dead for store_grace.
With the argument `control`, store_grace is not over."""
from rig import *

CONTROL = "control" in sys.argv

with Rig(streams=1, buffers=1, stores=3, store_grace="10m" if CONTROL else "5s") as c:
    c.ok("run", "start", 1)
    must("frame 0 is taken", 30, lambda: c.put("s000", 0, b"0") in (200, 201))
    must("the first frame is saved", 60, lambda: all(c.saved(site) for site in SITES))
    c.stop(c.pick("corbel", "store")[:1])
    must("frame 2 is taken", 30, lambda: c.put("s000", 2, b"2") in (200, 201))
    c.ok("run", "end", 1, "--frames", 3, "--force")
    records = soon(40, lambda: [gap for gap in c.catalog("ridgeway").get("s000", {}).get("unsaved", []) if gap["state"] == "lost"])
    print("with a store silent, the loss records are", records)
    sys.exit(bool(records))
