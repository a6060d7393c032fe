"""A task of a shared program under `butterfly.serve` is not stopped at its `timeout`. The worker hangs up, but the fork never looks, and runs on beside the worker's slots.

    (none)   the program is shared, and answers other frames meanwhile
    control  the same script, with one process a frame
"""
from common import *

SCRIPT = f"""
import os, sys, time
sys.path.insert(0, {str(Path(__file__).resolve().parents[3] / "python/src/butterfly")!r})
from program import serve  # butterfly.serve, without the package's dependencies

def reconstruct(task):
    if task.frame == 2:
        open(os.path.join(sys.argv[1], str(os.getpid())), "w").close()
        time.sleep(150)
    return task.data

serve(reconstruct)
"""


def running(pid):
    with contextlib.suppress(OSError):
        return marks.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()


with tempfile.TemporaryDirectory() as marks:
    program = {"command": [sys.executable, "-B", "-c", SCRIPT, marks], "shared": "control" not in sys.argv, "timeout": "4s", "unconfined": True}
    try:
        with Small({"prompt": program}, streams=2, workers=1, slots=4) as c:
            n, end = 0, time.monotonic() + 70
            while c.state().get("failed", 0) < 2 and time.monotonic() < end:
                c.send([n])
                n += 1
                time.sleep(0.2)
            say(c.brief())
            setup(c.state().get("failed") == 2, "the slow frames did not fail")
            time.sleep(10)
            left = list(filter(running, os.listdir(marks)))
            verdict(left, f"{len(left)} of {len(os.listdir(marks))} attempts with a timeout of 4 s still run, 10 s after their frames were committed as failed")
    finally:
        for pid in filter(running, os.listdir(marks)):
            os.kill(int(pid), signal.SIGKILL)
