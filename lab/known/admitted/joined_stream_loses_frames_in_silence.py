"""No gap is ever silent, and frames that die with their buffer get loss records (B4, O6).
A stream is added during a run. The readout is cut off, its buffer acknowledges the
stream's first five frames and loses its disk, and the stream goes on.
With `tail`, the stream is one that `--streams` left out, and those are its last five.
With `control` it is in the run from the start. It needs root."""

import sys
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import own_network

TAIL = "tail" in sys.argv


def case():
    own_network()
    with Small(buffers=1, streams=2 if CONTROL or TAIL else 1) as c:
        buffer, doomed = c.role("buffer"), range(10, 15) if TAIL else range(5, 10)
        c.begin_run(1, *["--streams", "s000"] * TAIL)
        c.send(range(15), ["s000"])
        if CONTROL or TAIL:
            c.send(range(doomed[0]), ["s001"])
        else:
            buffer[0]["line"]["streams"].append("s001")
            need(c.apply().returncode == 0, "the stream was not added")
        until("all is saved so far", 30, lambda: {key[1:] for key in c.sent} == c.saved(RIDGEWAY))
        c.cut("readout")
        time.sleep(8)
        c.send(doomed, ["s001"])
        c.wipe(buffer)
        c.start(buffer)
        c.cut(None)
        c.send(range(doomed[-1] + 1, 15), ["s001"])
        c.end_run(15)
        status = c.wait()
        gaps, states = c.cli("gaps", 1, show=6).returncode, c.states("s001")
        gone = [n for n in doomed if c.ask(RIDGEWAY, "GET", f"/streams/s001/frames/{n}")[0] != 200]
        need(gone, "the frames survived")
        silent = [n for n in gone if states.get(n) in (None, "not_in_run")]
        return bool(silent), (
            f"{len(gone)} acknowledged frames are gone, and {len(silent)} of them have no record (their state: {states.get(gone[0])}); "
            f"`gaps` exited {gaps} and `wait` {status}"
        )


play(case)
