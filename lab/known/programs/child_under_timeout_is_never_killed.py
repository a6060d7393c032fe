"""WRK7, PASS19: a program is killed with its children, and `timeout` and `slots` bind each task.

A wrapper runs its work under coreutils' `timeout 1h`, which makes a process group. The
pass is cancelled, or with `limit` meets its own `timeout: 2s`.
None of its processes may be left afterwards. The control uses `timeout --foreground`, which makes no group."""

import contextlib
import os
import sys
import time
from pathlib import Path

from cluster import until
from everyday.common import CONTROL, play
from programs.kit import Farm, installed
from promises.rig import soon

LIMIT = "limit" in sys.argv


def running(mark):
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_bytes().split(b"\0")[:2] == [b"sleep", mark.encode()]:
                found.append(int(path.parent.name))
    return found


def case():
    mark = f"150.{os.getpid()}"
    wrapper = f"#!/bin/sh\ncat > frame.raw\ntimeout {'--foreground' if CONTROL else ''} 1h sleep {mark}\necho done\n"
    with (
        installed({"reco.sh": wrapper}) as folder,
        Farm({"reco": {"command": ["sh", "reco.sh"], "dir": folder, **({"timeout": "2s"} if LIMIT else {})}}) as c,
    ):
        c.take(1, 10)
        c.ok("reprocess", 1, "reco", "--program", "reco")
        until("the program runs", 60, lambda: running(mark))
        time.sleep(30 if LIMIT else 3)
        c.ok("pass", "cancel", 1, "reco")
        soon(15, lambda: not running(mark))
        left = len(running(mark))
        return left > 0, f"{left} processes of the program still run, 15 s after its pass was cancelled, on workers with 4 slots in all"


play(case)
