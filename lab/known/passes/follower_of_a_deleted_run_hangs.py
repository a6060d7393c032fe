"""`results --follow`, like Python's `wait` and `follow`, goes on waiting when its run is deleted. Its keeper keeps sending signs of life. A new follower gets 410.

    (none)   the run is deleted with --force while its pass is unfinished
    control  the pass is cancelled first
"""
from common import *

with Small({"prompt": ["sleep", "600"]}, streams=1) as c:
    c.send(range(2))
    c.end("ridgeway", 2)
    follower = subprocess.Popen([binary(), "results", "1", "--follow", "--connect", c.dir / "c/cluster.json"], stdout=subprocess.DEVNULL)
    try:
        time.sleep(5)
        setup(follower.poll() is None, "the follower ended early")
        if "control" in sys.argv:
            c.cli("pass cancel 1 prompt", must=True, lines=0)
        await_("the run is deleted", 60, lambda: c.command("run", "delete", 1, "--force").returncode == 0)
        c.cli("results 1 --follow", lines=1)
        within(40, lambda: follower.poll() is not None)
        verdict(follower.poll() is None, "the first follower " + ("still waits, 40 s later" if follower.poll() is None else f"exited {follower.poll()}"))
    finally:
        follower.kill()
