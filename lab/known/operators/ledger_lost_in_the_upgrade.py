"""4124: the ledger's disks are lost while the cluster is stopped for its upgrade. Every store is intact, so a restore needs no
`--accept-loss`. In the control they are lost after the new build's first start."""

import shutil
from signal import SIGTERM

from operators.kit import CKSUM, CONTROL, Farm, old_binary, play
from promises.rig import soon


def main() -> tuple[bool, str]:
    c = Farm(workers=1, programs={"prompt": CKSUM})
    c.exe = old_binary()
    with c:
        c.whole_run(1, 3)
        c.settle()
        c.stop(c.nodes, SIGTERM)
        c.exe = None
        c.write_config()
        if CONTROL:
            c.up(c.nodes)
            c.whole_run(2, 3)
            c.settle()
            c.stop(c.nodes, SIGTERM)
        for member in c.role("ledger"):
            shutil.rmtree(c.path(member))
        c.start(c.nodes)
        answers = []

        def recovers() -> bool:
            answers.append(c.command("ledger", "recover"))
            return answers[-1].returncode == 0

        restored = soon(60, recovers)
        return not restored, f"ledger recover exited {answers[-1].returncode}: {(answers[-1].stdout + answers[-1].stderr).strip()}"


play(main)
