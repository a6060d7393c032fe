"""Grid tools copy a run (TAG12, W8), and an incomplete result's `redo` command cures it (PASS5).
A pass over a whole run is made incomplete by two late frames, and is redone, so that
`wait` exits 0. A recursive copy of the run must then succeed.
With `control` no frame is late. It needs gfal-copy."""

import re

from cluster import need
from everyday.common import CONTROL, C, play, run, tools
from promises.rig import soon


def case():
    tools("gfal-copy")
    with C(program=["sh", "-c", "cat ${BUTTERFLY_INPUTS:--} | wc -l"]) as c:
        c.take(7, 3)
        c.must("reprocess 7 calibration --group all=* --span 0")
        c.must("wait 7 --pass calibration --timeout 60s")
        if not CONTROL:
            c.frames(7, [3, 4])
            c.must("run end 7 --frames 5")
            c.must("gaps 7")
            cure = soon(30, lambda: re.search(r"butterfly (re[^`\n]*)", c.cli("wait 7 --pass calibration --timeout 30s").said))
            need(cure, "`wait` names no redo")
            c.must(cure[1].replace("'", ""))
            c.must("wait 7 --pass calibration --timeout 60s")
        copy = run(
            "gfal-copy",
            "--recursive",
            "--abort-on-failure",
            "--checksum",
            "ADLER32",
            f"{c.keeper}/v1/runs/7",
            f"file://{c.dir}/copy",
            env=c.grid(),
            show=0,
        )
        frames = len(list((c.dir / "copy").glob("streams/*/frames/*")))
        return (
            copy.returncode != 0,
            (
                f"`wait` exits 0, and gfal-copy exited {copy.returncode} with "
                f"{frames} of {len(c.sent)} raw frames: {copy.stderr.strip()[-200:]}"
            ),
        )


play(case)
