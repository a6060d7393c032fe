"""Results that were made with an incomplete calibration never pass for whole. Here a pass names one while the deletion of its run, which has made its check, waits for a paused buffer.
Nothing is forced but the first end. With the argument `control`, the pass begins first."""
from common import *
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

with Rig(programs={"fit": ["sh", "-c", "head -c 16 /dev/urandom"]}, streams=1, buffers=1, workers=1, stores=1) as c, ThreadPoolExecutor() as background:
    c.ok("run", "start", 1)
    send(c, "s000", range(4))
    must("run 1 ends", 60, lambda: c.command("run", "end", 1, "--frames", 2, "--force").returncode == 0)
    c.ok("reprocess", 1, "calibration", "--program", "fit", "--span", 0)
    c.ok("wait", 1, "--pass", "calibration")
    c.take_run(2, 2)
    c.ok("run", "end", 1, "--frames", 4)
    c.ok("wait", 1)
    must("run 1 settles", 60, lambda: c.command("bundles", 1, "--site", "ridgeway").returncode == 0)
    begin_pass = lambda: c.command("reprocess", 2, "x", "--site", "ridgeway", "--file", "gains=runs/1/passes/calibration/streams/s000/frames/0")
    if CONTROL:
        begin_pass()
    c.signal(every(c, "buffer"), SIGSTOP)
    deleting = background.submit(c.command, "run", "delete", 1, "--site", "ridgeway")
    time.sleep(0.7)
    begun = begin_pass()
    c.signal(every(c, "buffer"), SIGCONT)
    for refused in (done for done in (deleting.result(), begun) if done.returncode):
        verdict(False, refused.stderr.strip()) if "incomplete" in refused.stderr else give_up(refused.stderr)
    wait = lambda: c.command("wait", 2, "--pass", "x")
    must("the pass is marked", 60, lambda: "reprocess" in wait().stderr)
    c.ok("run", "delete", 1, "--now")
    verdict(soon(5, lambda: wait().returncode == 0), f"`wait` exited 3 on the pass during run 1's grace, and exits {wait().returncode} after its purge")
