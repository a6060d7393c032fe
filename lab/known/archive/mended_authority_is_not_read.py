"""Stuck archiving resumes by itself once its cause is gone (docs/runbook.md, ArchiveStuck; ARC17).
The file that `ca` names has another authority than the archives', so archiving is stuck. The right one is then put in its place.
`control` also restarts the keepers."""

from pathlib import Path

from archive.kit import CONTROL, CORBEL, RIDGEWAY, Site, play
from promises.rig import must, soon


def case():
    with Site() as c:
        ca = Path(c.archives[RIDGEWAY].ca)
        right = ca.read_bytes()
        ca.write_bytes(Path(c.info["ca"]).read_bytes())
        c.take(1, 5)
        must("the stuck archive is reported", 60, lambda: "certificate" in c.cli("status").said)
        ca.write_bytes(right)
        if CONTROL:
            keepers = c.pick(RIDGEWAY, "keeper") + c.pick(CORBEL, "keeper")
            c.stop(keepers)
            c.start(keepers)
        resumed = soon(60, lambda: c.counts(1, "archived") == [10, 10])
        return not resumed, f"the sites have archived {c.counts(1, 'archived')} of 10 frames within 60 s of the mend"


play(case)
