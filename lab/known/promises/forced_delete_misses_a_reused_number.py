"""`run delete --force` refuses a run that is receiving frames. Here the detector is taking data under a deleted number, and has not yet reached the old run's length.
With the argument `control`, the old run was shorter than the new one is by now."""
import threading
from common import *

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    c.take_run(1, 1 if CONTROL else 90)
    c.ok("wait", 1)
    must("run 1 is deleted", 60, lambda: c.command("run", "delete", 1).returncode == 0)
    c.ok("run", "delete", 1, "--now")
    time.sleep(11)  # until the old frames no longer count as new
    taken, over = [], threading.Event()

    def detector():
        while not over.wait(1):
            if c.put("s000", len(taken), b"new %d" % len(taken)) == 201:
                taken.append(time.monotonic())

    threading.Thread(target=detector, daemon=True).start()
    must("the site sees late frames", 60, lambda: summary(c).get("late", 0) >= 5)
    delete = c.command("run", "delete", 1, "--force")
    if time.monotonic() - taken[-1] > 4 or len(taken) >= 90:
        give_up("the detector was held up")
    if delete.returncode:
        verdict(False, delete.stderr) if "receiving frames" in delete.stderr else give_up(delete.stderr)
    code = c.ask("ridgeway", "GET", "/streams/s000/frames/0")[0]
    over.set()
    verdict(True, f"`run delete --force` exits 0 while a frame comes each second, and the new run's frame 0 now gets {code}")
