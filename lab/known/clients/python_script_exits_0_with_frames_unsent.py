"""A rejected frame comes back with its bytes, and a script that just ends must not drop its queue (SB17, B9).
A script makes a Sender with no `with` block, and sends five frames with a token that may only read. The flush at its exit raises where
nobody can catch it, and the script exits 0 with no frame sent. With `control` it has the `with` block, and exits 1."""

from clients.kit import python, shape
from cluster import need
from everyday.common import CONTROL, C, play

READOUT = (
    """
import butterfly, sys
sender = butterfly.Client(token=sys.argv[1]).sender("s000")
for n in range(5):
    sender.send(1, n, b"the only copy")
"""
    + "with sender:\n    pass\n" * CONTROL
)


def case():
    with C(shape=shape()) as c:
        c.must("run start 1")
        ran = python(c, READOUT, c.token("reader"))
        need("5 frames were not sent" in ran.said, "the frames were not rejected: " + ran.last)
        return ran.returncode == 0, f"with 5 of 5 frames rejected, the script exits {ran.returncode}"


play(case)
