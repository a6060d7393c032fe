"""A wrong frame number costs no other frame (RUN7), and Python lists what exists, with a GapWarning (W10).
A stream of an open run has three frames, and one more is sent with the time of day as its number. Every Python listing of that stream then
builds a set of 1.8 billion numbers. The reader is given 2 GB, and runs out. With `control` the fourth frame has the number 3."""

from clients.kit import python, shape
from cluster import need, until
from everyday.common import CONTROL, C, play

READER = """
import butterfly, resource, warnings
warnings.simplefilter("ignore")
resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
print(len(butterfly.Client().frames(1, "s000")))
"""


def case():
    with C(shape=shape()) as c:
        c.must("run start 1")
        stray = 3 if CONTROL else 1_800_000_000
        c.frames(1, [0, 1, 2, stray], streams=["s000"])
        until("the stores have all four", 30, lambda: len(c.ask("corbel", "GET", "/streams/s000/frames")[1].splitlines()) == 4)
        ran = python(c, READER)
        need(ran.returncode == 0 or "MemoryError" in ran.said, ran.said[-500:])
        return ran.returncode != 0, f"listing a stream of 4 frames, the last numbered {stray}, gave {ran.last}"


play(case)
