"""Only `run delete --now` shortens a grace. A later cluster file does not (O12, RUN12).

f8cda1f deletes a run, and promises a day for undoing that. The cluster is upgraded, and `delete_grace: 5s` is applied, to clear test runs.
In the control the run is deleted after the upgrade."""

import time
from signal import SIGTERM

from operators.kit import CKSUM, CONTROL, Farm, old_binary, play
from promises.rig import give_up, must


def main():
    c = Farm(workers=1, programs={"prompt": CKSUM})
    c.exe = old_binary()
    with c:
        c.whole_run(1, 3)

        def delete():
            return must("the run is deleted", 40, lambda: "24h" in c.command("run", "delete", 1).stdout)

        if not CONTROL:
            delete()
        c.settle()
        c.stop(c.nodes, SIGTERM)
        c.exe = None
        c.write_config()
        c.up(c.nodes)
        c.settle()
        c.applied()
        if CONTROL:
            delete()
        c.config["delete_grace"] = "5s"
        c.applied()
        time.sleep(15)
        done = c.command("run", "undelete", 1)
        if done.returncode not in (0, 4):
            give_up(done.stderr)
        return done.returncode != 0, f"15 s after the apply, run undelete exited {done.returncode}: {(done.stdout + done.stderr).strip()}"


play(main)
