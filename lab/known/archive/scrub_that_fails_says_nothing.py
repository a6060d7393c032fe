"""Each site checks its evicted bundles once in each `scrub_period`, and what is stuck warns (docs/archive.md, ARC8 and ARC17).
A run is evicted. Corbel's archive then loses it, and answers 403 about its old files, while it takes new runs as before.
Six scrub periods pass. `control` has it answer 404."""

from archive.kit import CONTROL, CORBEL, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}, scrub_period="10s") as c:
        c.take(1, 10)
        c.until_all(1, "evicted", 20)
        archive, refused = c.archives[CORBEL], []
        for path in [p for p in archive.files if p.startswith(("1/", "manifests/1/"))]:
            del archive.files[path]
        if not CONTROL:
            archive.hook = lambda method, path: refused.append(path) or 403 if path.startswith(("1/", "manifests/1/")) else None
        c.take(2, 2)
        c.until_all(2, "evicted", 4)
        noticed = soon(60, lambda: len(archive.bundles(1)) == 2 or c.cli("status", "--check").returncode)
        logged = c.log(c.pick(CORBEL, "keeper")[0]).count("403 Forbidden")
        return not noticed, (
            f"the archive refused {len(refused)} requests and has {len(archive.bundles(1))} of 2 bundles; "
            f"`status --check` exits {c.cli('status', '--check').returncode}, and the keeper has logged {logged} refusals"
        )


play(case)
