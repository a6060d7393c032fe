"""Bug 207. A run is processed with the program that it was opened with.
Corbel is cut off, and a run is opened there with another program. The command exits 1, but the opening stands at Corbel.
Ridgeway must not commit results of the default program. `control` gives the opening to Ridgeway."""

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import own_network


def case() -> tuple[bool, str]:
    with Small(programs={"prompt": ["echo", "default"], "chosen": ["echo", "chosen"]}, deadline="24s") as c:
        c.take(1, 1)
        need(c.wait() == 0, "the first run was not processed")
        c.cut(CORBEL)
        c.run, site = 2, RIDGEWAY if CONTROL else CORBEL
        opened = c.cli("run", "start", 2, "--program", "chosen", "--site", site, show=4)
        need(c.get("?passes=false", site), "the site did not take the opening")
        c.send(range(3))
        until("Ridgeway has the outputs", 120, lambda: sum(map(bool, c.outputs().values())) == 6)
        wrong = list(c.outputs().values()).count(b"default\n")
        return wrong > 0, f"`run start --program chosen` exited {opened.returncode}, and {wrong} of 6 results are the default program's"


own_network()
play(case)
