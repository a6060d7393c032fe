"""`run delete --force` on a deleted run with a late frame begins a new grace of 30 s, and says that about 0 s are left.

control: the run is not deleted before."""

import re
import time

from operators.machines import CONTROL, Ops, must, play


def main():
    with Ops(workers=1, delete_grace="30s") as c:
        c.whole_run(1, 2)
        if not CONTROL:
            must("the run is deleted", 30, lambda: c.command("run", "delete", 1).returncode == 0)
        c.send(1, "s000", 9)
        time.sleep(33)
        said, began = c.ok("run", "delete", 1, "--force"), time.time()
        must("the run is purged", 90, lambda: "for good" in c.command("run", "list").stdout)
        took = time.time() - began
        return took - int(re.search(r"about (\d+)s", said)[1]) > 20, f"{said}It took {took:.0f} s."


play(main)
