"""Bug 6220. After an upgrade, an old program gives the same bytes, fails loudly, or is held.

An earlier release runs `up -- ./reco`, whose file `gains` is optional. This one is then started with the same line.
In the control it is started with no program."""

import json
import os
import ssl
import subprocess
import tempfile
from pathlib import Path

from cluster import SHAPE, Cluster, binary, need, until
from everyday.common import CONTROL, play
from promises.rig import soon

OUTPUT = "/passes/prompt/streams/s000/frames/0"


def output_under(c: Cluster, build: str, *program: str) -> bytes | None:
    """Begins a run with one frame, and gives its output, if that comes."""
    log = c.dir / "up.log"
    with log.open("w") as said:
        up = subprocess.Popen([build, "up", "--dir", "c", "--scenario", "shape.yaml", "--", *program], cwd=c.dir, stderr=said)
    try:
        until("the cluster is ready", 120, lambda: "Ready" in log.read_text())
        c.info = json.loads((c.dir / "c/cluster.json").read_text())
        c.tls = ssl.create_default_context(cafile=c.info["ca"])
        until("the run opens", 60, lambda: c.open() // 100 == 2)
        until("the frame is taken", 60, lambda: c.put("s000", 0, b"hits") // 100 == 2)
        return c.ask("ridgeway", "GET", OUTPUT)[1] if soon(20, lambda: c.ask("ridgeway", "GET", OUTPUT)[0] == 200) else None
    finally:
        up.terminate()
        up.wait()


def case() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(prefix="butterfly-upgrade-") as name:
        c = Cluster()
        c.dir = Path(name)
        (c.dir / "shape.yaml").write_text(SHAPE)
        (c.dir / "gains").write_text("measured")
        (c.dir / "reco").write_text("#!/bin/sh\ncat gains || printf default\n")
        (c.dir / "reco").chmod(0o755)
        before = output_under(c, os.environ["BUTTERFLY_OLD_BINARY"], "./reco")
        need(before == b"measured", f"the earlier release gave {before!r}")
        c.run = 2
        after = output_under(c, binary(), *([] if CONTROL else ["./reco"]))
        return after not in (before, None), f"the output was {before!r}, and is now {after!r}"


play(case)
