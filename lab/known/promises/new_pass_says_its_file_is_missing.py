"""A pass says `stalled` only if it is. Here each of some passes takes another output as its file, with no fault."""
from common import *

with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c:
    c.take_run(1, 12)
    c.ok("reprocess", 1, "calibration", "--program", "fit")
    c.ok("wait", 1, "--pass", "calibration")
    stalled = 0
    for n in range(12):
        begun = c.command("reprocess", 1, f"x{n}", "--file", f"gains=runs/1/passes/calibration/streams/s000/frames/{n}")
        stalled += "cannot be read" in begun.stdout + begun.stderr
        c.ok("wait", 1, "--pass", f"x{n}")
    verdict(stalled, f"{stalled} of 12 passes began by saying that their file cannot be read, and all were completed")
