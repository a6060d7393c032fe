"""A frame that its buffer has lost is sent again, or comes back with its bytes (SB4, SB17).
The readout is cut off. A buffer acknowledges five frames of a Python Sender, loses its
disk, and is filled by another stream, so it says `absent`
and has no room. The readout queues new frames, and the cut ends. With `control` the Sender
has more memory. It needs root and the Python package's dependencies."""

import os
import signal
import subprocess
import sys
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import own_network

READOUT = """
import butterfly, os, sys
sender = butterfly.Client().sender("s000", memory=int(sys.argv[1]), on_unsent=lambda unsent: print("unsent", unsent.frame, flush=True))
for line in sys.stdin:
    for n in map(int, line.split()):
        sender.send(1, n, os.urandom(1_000_000))
sender.flush()
print("flushed")
"""


def case():
    own_network()
    with Small(buffers=1, capacity="8MB") as c:
        buffer = c.role("buffer")
        c.begin_run(1)
        c.send([0])
        until("the first frames are saved", 30, lambda: len(c.saved(RIDGEWAY)) == 2)
        c.cut("readout")
        readout = subprocess.Popen(
            [sys.executable, "-B", "-c", READOUT, str(64_000_000 if CONTROL else 5_500_000)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "PYTHONPATH": "python/src", "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")},
        )
        try:
            print("1 2 3 4 5", file=readout.stdin, flush=True)
            time.sleep(6)
            readout.send_signal(signal.SIGSTOP)  # only so that the other stream is first at the empty buffer
            c.wipe(buffer)
            c.start(buffer)
            c.send([1], ["s001"], lambda *_: os.urandom(1_000_000))
            filled = [c.put("s001", f"{n}?elsewhere=true", os.urandom(1_000_000)) for n in range(2, 12)]
            need(507 in filled, f"the buffer is not full: {filled}")
            readout.send_signal(signal.SIGCONT)
            time.sleep(3)
            print("6 7 8 9 10", file=readout.stdin, flush=True)
            time.sleep(2)
            c.cut(None)
            said = readout.communicate(timeout=90)[0].splitlines()
        finally:
            readout.kill()
        c.end_run(11)
        c.wait()
        gone = [n for n in range(1, 11) if c.ask(RIDGEWAY, "GET", f"/streams/s000/frames/{n}")[0] != 200]
        silent = [n for n in gone if f"unsent {n}" not in said]
        return (
            bool(silent) and "flushed" in said,
            (
                f"frames {gone} are lost, and {len(silent)} of them were never "
                f"handed back; the readout said {said} and exited {readout.returncode}"
            ),
        )


play(case)
