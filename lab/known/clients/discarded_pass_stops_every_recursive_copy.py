"""The WebDAV tree and fsspec list what can be served, and the documented recursive copy fetches a run (W8, TAG12, TAG13, W10).
A physicist reprocesses a whole run, and discards that pass to give its room back. The
tree goes on listing the pass, and answers 410 below it.
From then on everybody's `gfal-copy --recursive` and `fs.get` of the run fail, before any raw frame. With `control` the pass is kept."""

import time

from clients.kit import python, shape
from everyday.common import CONTROL, C, play, run, tools

READER = "import butterfly.filesystem, sys; butterfly.filesystem.ButterflyFileSystem().get('runs/1', sys.argv[1], recursive=True)"


def case():
    tools("gfal-copy")
    with C(shape=shape()) as c:
        c.take(1, 5)
        physicist = "--token " + c.token("physicist")
        c.must(f"reprocess 1 mine {physicist}")
        c.must("wait 1 --pass mine")
        if not CONTROL:
            c.must(f"pass discard 1 mine {physicist}")
        time.sleep(5)
        gfal = run(
            "gfal-copy",
            "--recursive",
            "--abort-on-failure",
            "--checksum",
            "ADLER32",
            f"{c.keeper}/v1/runs/1",
            f"file://{c.dir}/gfal",
            env=c.grid(),
            show=0,
        )
        fs = python(c, READER, c.dir / "fsspec")
        counts = [len(list((c.dir / name).glob("streams/*/frames/*"))) for name in ("gfal", "fsspec")]
        return bool(gfal.returncode or fs.returncode) or counts != [10, 10], (
            f"of 10 raw frames, gfal-copy fetched {counts[0]} (exit {gfal.returncode}) and fs.get {counts[1]} (exit {fs.returncode})"
            + f": {gfal.stderr.strip()[-140:]}; {fs.last[:140]}" * bool(gfal.returncode or fs.returncode)
        )


play(case)
