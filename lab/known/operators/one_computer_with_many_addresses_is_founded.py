"""Bug 6205. Only a rehearsal may have both sites on one computer. Here each node has an address of its own on it.
With `control` they are loopback addresses."""

import subprocess

from cluster import need
from everyday.common import CONTROL, play
from promises.rig import Rig, must, own_network


class Unfounded(Rig):
    """Each node has its own address, and the founding's outcome is kept."""

    refused = False

    def address(self) -> str:
        self.port += 1
        host = f"{127 if CONTROL else 10}.9.0.{self.port - 7000}"
        subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
        return f"{host}:{self.port}"

    def command(self, *argv: object) -> subprocess.CompletedProcess[str]:
        done = super().command(*argv)
        if argv[:2] == ("cluster", "create") and "one computer" in done.stderr:
            self.refused = True
        return done


def case() -> tuple[bool, str]:
    rig = Unfounded(stores=3, ledgers=3, workers=1, buffers=1, rehearsal=False)
    try:
        with rig as c:
            c.take_run(1, 1)
            need(c.command("wait", 1, "--timeout", "60s").returncode == 0, "the run was not processed")
            must("both frames are saved", 60, lambda: len(c.saved("corbel")) == 2)
            return True, "the cluster is founded, and calls frames saved that are on one computer"
    except SystemExit:
        if not rig.refused:
            raise
    return False, "the founding is refused"


own_network()
play(case)
