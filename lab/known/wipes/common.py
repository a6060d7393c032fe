"""Steps for the cases in which disks are emptied, and the cluster keeps its name."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from results.common import *


def take_a_run(c, end=True):
    c.small(range(3))
    if end:
        c.end("ridgeway", 3)
    c.check_done(90)
    time.sleep(2)


def empty_all_but(c, missed):
    """Stops every node, and starts all but the missed ones with empty disks."""
    rest = [n for n in c.nodes if n not in missed]
    c.signal(c.nodes, KILL)
    c.wipe(rest)
    c.start(rest)


def open_run(c):
    set_up(within(90, lambda: c.open() // 100 == 2), "today's run did not open")
    time.sleep(3)
