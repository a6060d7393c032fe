"""`retention.outputs` keeps a pass's outputs in the archives (ARC13), and a site copies again what its archive has lost (ARC8).
A run and its outputs are archived. Corbel's archive then loses all of the run, and several scrub periods and a `verify` pass.
`control` has it lose only the bundles of raw frames."""

import time

from archive.kit import CONTROL, CORBEL, Site, play
from promises.rig import must, soon


def case():
    with Site(retention={"evict_above": 0, "outputs": ["prompt"]}, scrub_period="10s") as c:
        c.take(1, 10)
        c.until_all(1, "evicted", 20)
        archive = c.archives[CORBEL]
        must("the outputs are archived", 60, lambda: len(archive.outputs(1)) == 2)
        time.sleep(2)
        for path in archive.bundles(1) + ([] if CONTROL else archive.outputs(1)):
            del archive.files[path]
        must("the raw frames are archived again", 90, lambda: len(archive.bundles(1)) == 2)
        soon(35, lambda: len(archive.outputs(1)) == 2)
        verified = c.cli("verify", 1).returncode
        soon(5, lambda: len(archive.outputs(1)) == 2)
        return len(archive.outputs(1)) < 2, (
            f"the archive has both bundles of frames again, and {len(archive.outputs(1))} of 2 of outputs; "
            f"`verify` exits {verified}, and `status --check` {c.cli('status', '--check').returncode}"
        )


play(case)
