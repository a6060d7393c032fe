"""Finished runs can still be read when the stores are full (docs/results.md), and `ledger
recover` brings back every result that was shown (L6, FND7).

Run 1 is finished. Run 2 fills every store. The ledger is then emptied and restored, as for a change of its members.
In the control the keepers are only restarted. It needs root, for its own mounts."""

import os
import subprocess
import sys
import time

from disasters_kit import CKSUM, CONTROL, RIDGEWAY, give_up, must, play, said, soon
from upkeep.kit import Plant

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


class Small(Plant):
    megabytes, mounted = 64, []

    def start(self, nodes):
        for path in (self.path(n) for n in nodes if n["role"] == "store"):
            path.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.megabytes}m", "disk", path], check=True)
            self.mounted.append(path)
        super().start(nodes)

    def __exit__(self, *_):
        self.stop(self.nodes)
        for path in reversed(self.mounted):
            subprocess.run(["umount", path])
        super().__exit__()


def main():
    with Small(workers=1, programs={"prompt": CKSUM}, capacity="200MB") as c:
        c.whole_run(1, 5, size=1_500_000)
        c.ok("run", "start", 2)
        c.fill(2, range(41), 1_500_000)
        c.fill(2, range(41, 105), 50_000)
        time.sleep(12)
        c.finish(2, 105)
        must("backups fail", 40, lambda: c.says("last backup failed"))
        c.ok("results", 1)
        if CONTROL:
            c.stop(c.role("keeper"))
            c.up(c.role("keeper"))
        else:
            c.lose_ledger()
            done = c.recover()
            print(said(done)) if done.returncode == 0 else give_up(said(done))
        listed = soon(40, lambda: c.command("results", 1, "--patience", "5s").returncode == 0)
        output = c.get(RIDGEWAY, "runs/1/passes/prompt/streams/s000/frames/0")[0]
        return (
            not listed,
            (
                f"run 1's results can be listed within 40 s: {listed}. A GET of an output gives "
                f"{output}, and wait exits {c.command('wait', 1, '--timeout', '10s').returncode}"
            ),
        )


play(main)
