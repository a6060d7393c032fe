"""A WebDAV listing "is complete, or it is a 503". Only lost frames and failed results have
no file (docs/grid-tools.md; TAG12, TAG13, PASS2). It needs gfal2.
Ridgeway's stores are emptied before Corbel has its outputs. They are made again, with other
bytes, as ROOT files are. `wait` exits 0, with no failure and no loss.
The documented recursive copy of that pass then exits 0 without them. With `control` no machine fails. A copy that fails would do too."""

import json
import os
import signal

from clients.kit import shape
from cluster import need, until
from everyday.common import CONTROL, C, play, run, tools


def case():
    tools("gfal-copy")
    with C(["sh", "-c", "cksum; date +%N"], shape()) as c:
        c.must("run start 1")
        c.frames(1, range(5))
        until("the frames have results", 60, lambda: len(c.rows("ridgeway")) == 10)
        c.must("verify 1")
        CONTROL or c.signal(c.pick("corbel"), signal.SIGSTOP)
        c.frames(1, range(5, 20))
        until("the frames have results", 120, lambda: len(c.rows("ridgeway")) == 40)
        if not CONTROL:
            c.wipe(c.pick("ridgeway", "store"))
            c.start(c.pick("ridgeway", "store"))
            c.signal(c.pick("corbel"), signal.SIGCONT)
        c.frames(1, range(20, 25))
        c.must("run end 1 --frames 25")
        c.must("wait 1 --timeout 60s", 240)
        c.must("get 1 --pass prompt --dir got")
        state = json.loads(c.cli("wait 1 --json", show=0).stdout)
        due = state["done"] - state["failed"]
        need(len(os.listdir(c.dir / "got")) == due, "`get` does not fetch every output")
        copy = run(
            "gfal-copy",
            "--recursive",
            "--abort-on-failure",
            "--checksum",
            "ADLER32",
            f"{c.keeper}/v1/runs/1/passes/prompt",
            f"file://{c.dir}/copy",
            env=c.grid(),
            show=0,
        )
        copied = sum(path.is_file() for path in (c.dir / "copy").rglob("*"))
        return copy.returncode == 0 and copied < due, (
            f"`wait` exits 0 with {state['done']} results, {state['failed']} failures and {state['lost']} lost frames; "
            f"`get` fetches {due} outputs; gfal-copy exits {copy.returncode} with {copied}"
        )


play(case)
