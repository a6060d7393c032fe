"""4125: a new cluster goes on without any one machine (ledger.md). Here that is Corbel's only store. In the control it has two."""

from operators.kit import CKSUM, CONTROL, Farm, play
from promises.rig import soon


class OneStoreDown(Farm):
    def start(self, nodes: list[dict]) -> None:
        super().start([n for n in nodes if n["name"] != "corbel-store-0"])

    def ready(self, nodes: list[dict]) -> bool:
        return super().ready(self.role("buffer"))


def main() -> tuple[bool, str]:
    with OneStoreDown(stores=2 if CONTROL else 1, streams=1, workers=1, programs={"prompt": CKSUM}) as c:
        soon(30, lambda: c.command("run", "start", 1).returncode == 0)
        c.fill(1, range(3))
        soon(60, lambda: len(c.rows("ridgeway")) == 3)
        done = len(c.rows("ridgeway"))
        return done < 3, f"{done} of 3 frames have a result"


play(main)
