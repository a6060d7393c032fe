"""Bug 6502. A worker runs in a PID namespace of its own, with the machine's /proc. Its program leaves a job behind
that has yet to finish a file. With `control` the namespace has its own /proc."""

import subprocess

from cluster import binary
from everyday.common import CONTROL, play, tools
from promises.rig import Rig

LEAVES_A_JOB = 'cd "$BUTTERFLY_OUTPUT_DIR"; echo half >a; (sleep 999; echo rest >>a) >/dev/null 2>&1 &'


class Namespaced(Rig):
    """Starts its workers under `unshare`."""

    def start(self, nodes: list[dict]) -> None:
        super().start([node for node in nodes if node["role"] != "worker"])
        unshare = ["unshare", "--pid", "--kill-child", *(["--mount-proc"] if CONTROL else [])]
        for node in (node for node in nodes if node["role"] == "worker"):
            argv = [binary(), "worker", "--cluster", self.dir / "c/cluster.yaml", "--node", node["name"]]
            node["process"] = subprocess.Popen([*unshare, *argv], stderr=subprocess.DEVNULL)


def case() -> tuple[bool, str]:
    tools("unshare")
    with Namespaced({"prompt": ["sh", "-c", LEAVES_A_JOB]}, stores=1, workers=1, buffers=1) as c:
        c.take_run(1, 1)
        c.command("wait", 1, "--timeout", "60s")
        got = c.command("get", 1, "s000", 0, "--pass", "prompt", "--file", "a")
        return got.stdout == "half\n", f"the task's file gives {got.stdout!r} {got.stderr.strip()}"


play(case)
