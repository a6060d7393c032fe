"""4126: a new cluster takes frames before its ledger has begun, since one member is down. No disk is from before a wipe."""

import time

from cluster import SITES
from operators.kit import CKSUM, Farm, play
from promises.rig import give_up, must


class OneMemberDown(Farm):
    def start(self, nodes: list[dict]) -> None:
        super().start([n for n in nodes if n["name"] != "corbel-ledger-0"])

    def ready(self, nodes: list[dict]) -> bool:
        return super().ready(self.role("buffer"))


def main() -> tuple[bool, str]:
    with OneMemberDown(stores=3, streams=1, workers=1, programs={"prompt": CKSUM}) as c:
        must("the run opens", 30, lambda: c.command("run", "start", 1).returncode == 0)
        c.fill(1, range(3))
        end, answers = time.monotonic() + 90, set()
        while time.monotonic() < end:
            done = len(c.rows("ridgeway")) == 3
            for site in SITES:
                warned = c.says("before the cluster was wiped", site)
                answers.add(c.get(site, "runs/1/streams/s000/frames/0")[0])
                if warned:
                    return True, f"{site} warns of a disk from before a wipe; a frame was answered {sorted(answers)}"
            if done:
                return False, "no site spoke of a wipe"
        return give_up("the frames got no results")


play(main)
