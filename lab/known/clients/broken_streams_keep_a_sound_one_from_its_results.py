"""No frame waits for more than half of `deadline`, and a sound frame gets its result in time (SUS3, B6, P17). The deadline is 60 s here.
In mid-run the program loses what it needs for three streams of four, as if their
constants had gone. It still works on the fourth, on every worker.
The pass is said to fail "on every worker", and leaves sound frames without results beside idle slots. With `one` only one stream is broken.
With `control` the same tasks fail, but by their frames' contents. It may depend on the order of attempts, so one exit 0 proves little."""

import json
import sys
import tempfile
import time
from pathlib import Path

from clients.kit import shape
from cluster import need, until
from everyday.common import CONTROL, C, play, say

BAD = ["s003"] if "one" in sys.argv else ["s001", "s002", "s003"]


def case():
    with (
        tempfile.TemporaryDirectory() as folder,
        C(["sh", "-c", f"! grep BAD && ! test -e {folder}/$BUTTERFLY_STREAM"], shape(streams=4)) as c,
    ):
        c.must("run start 1")
        c.frames(1, range(5), data=lambda *_: b"good\n")
        until("the first frames have results", 60, lambda: len(c.rows("ridgeway")) == 20)
        for stream in BAD * (not CONTROL):
            Path(folder, stream).touch()
        c.frames(1, range(5, 20), data=lambda stream, _: b"BAD\n" if CONTROL and stream in BAD else b"good\n")
        due = time.monotonic() + 75
        while len(rows := c.rows("ridgeway")) < 80 and time.monotonic() < due:
            time.sleep(2)
        need(rows, "the results cannot be listed")
        say(json.loads(c.cli("pass show 1 prompt --json", show=0).stdout).get("stalled"))
        sound = sum(row["stream"] not in BAD and row["frame"] >= 5 for row in rows)
        return len(rows) < 80, (
            f"{len(rows)} of 80 frames have a result in time, and {sound} of the {15 * (4 - len(BAD))} later frames that are sound; "
            f"{sum(row['status'] == 'failed' for row in rows)} are failures"
        )


play(case)
