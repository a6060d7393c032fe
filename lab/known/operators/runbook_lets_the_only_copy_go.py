"""A buffer's disk fails with acknowledged frames that no site has. The runbook (BufferDiskOutOfService) says to point `dir`
at another disk, restart, and keep the old one "while gaps lists frames as unknown". Within seconds it lists none so,
and says that no buffer got them, while the old disk has their only copies.

control: the disk is mended instead. Needs root, for the cut."""

import time
from pathlib import Path

from operators.machines import CONTROL, RW, Ops, must, own_network, play, soon


def main():
    with Ops(workers=1) as c:
        c.settle()
        c.ok("run", "start", 1)
        c.fill(1, range(3))
        time.sleep(3)
        buffer, old = c.node("readout-buffer-0"), c.dir / "old-disk"
        c.cut("readout")
        c.fill(1, range(3, 6), size=2_000_000)
        c.stop([buffer])
        c.path(buffer).rename(old)
        c.cut(None)
        if CONTROL:
            old.rename(c.path(buffer))
        c.up([buffer])
        c.fill(1, range(6, 8))
        c.finish(1, 8)
        must("nothing is unknown", 60, lambda: "settled" in c.command("run", "list").stdout)
        soon(15, lambda: c.command("gaps", 1).returncode == 0)
        gaps = c.do("gaps", 1, "--site", RW).stdout
        only_there = [] if CONTROL else c.do("salvage", old, c.dir / "out").stdout.split()
        advice = "lists frames as `unknown`." in Path("docs/runbook.md").read_text()
        misled = "no buffer got them" in gaps or advice and "unknown" not in gaps
        return bool(only_there) and misled, f"{len(only_there)} frames are only on the old disk"


own_network()
play(main)
