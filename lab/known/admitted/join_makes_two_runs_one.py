"""Bug 704. Two runs never become one.
Run 1 is taken and ended. All but Corbel's stores then lose their disks, and take another run 1 while those stores are down.
The stores come back, and `ledger recover --join` is given. With `control` the second run is number 2."""

from admitted.kit import CORBEL, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import soon


def case() -> tuple[bool, str]:
    with Small(stores=1) as c:
        c.take(1, 3, data=lambda *_: b"older")
        need(c.wait() == 0, "the older run was not processed")
        survivors = c.pick(CORBEL, "store")
        emptied = [n for n in c.nodes if n not in survivors]
        c.stop(c.nodes)
        c.wipe(emptied)
        c.start(emptied)
        c.begin_run(2 if CONTROL else 1, "--site", "ridgeway")
        c.send(range(3, 6), data=lambda *_: b"newer")
        c.start(survivors)
        until("the survivors are set aside", 60, lambda: "is out of service" in c.cli("status", show=0).said)
        c.must("ledger", "recover", "--join", "--accept-loss")
        c.run = 1

        def served() -> list[str]:
            answers = [c.ask(CORBEL, "GET", f"/streams/s000/frames/{n}") for n in range(6)]
            return [body.decode() for code, body in answers if code == 200]

        until("run 1 can be read", 60, served)
        mixed = soon(30, lambda: set(served()) == {"older", "newer"})
        return mixed, "after the join, the frames of a stream of run 1 are: " + ", ".join(served())


play(case)
