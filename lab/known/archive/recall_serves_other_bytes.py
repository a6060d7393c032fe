"""A frame never changes: of two contents the earlier is served, both are listed, and results are in doubt (docs/promises.md).
A run is evicted to a sound tape. A sender then uses that run's number by mistake, and the run is recalled before the tape has
answered. Forty seconds after the tape has, the run is read, reprocessed and verified. `control` leaves the mistake out."""

import hashlib
import time

from archive.kit import CONTROL, Site, play, say
from cluster import SITES
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}, tape=True) as c:
        c.take(1, 5)
        for run in (2, 3):  # buffers remember the last two runs' frames
            c.take(run, 1)
        c.until_all(1, "evicted", 10)
        time.sleep(5)
        for archive in c.archives.values():
            archive.offline |= {path for path in archive.files if path.startswith(("1/", "manifests/1/"))}
            archive.queued = lambda path: True
        names, c.run = [key for key in c.sent if key[0] == 1], 1
        if not CONTROL:
            say("other bytes get", *{c.put(stream, n, b"another run") for _, stream, n in names})
        time.sleep(3)

        def wrong():
            answers = [(c.read(*key, site), c.sent[key]) for key in names for site in SITES]
            return sum(code == 200 and body != first for (code, body), first in answers)

        recalled, at_once = c.cli("run", "recall", 1, "--timeout", "8s", show=2).returncode, wrong()
        for archive in c.archives.values():
            archive.queued = lambda path: False
        soon(40, lambda: c.readable(1) == 10)
        later = wrong()
        c.cli("reprocess", 1, "again", "--program", "prompt")
        waited = c.cli("wait", 1, "--pass", "again", "--timeout", "20s", show=1).returncode
        outputs = [(c.cli("get", *key, "--pass", "again"), hashlib.sha256(c.sent[key]).hexdigest()) for key in names]
        forged = sum(got.returncode == 0 and not got.stdout.startswith(digest) for got, digest in outputs)
        gaps, verified = (c.cli(command, 1, show=1).returncode for command in ("gaps", "verify"))
        return at_once + later + forged > 0, (
            f"`run recall` exited {recalled}; of 20 reads, {at_once} gave 200 with "
            f"the later bytes, and {later} still did once the tape had answered; "
            f"{forged} of 10 outputs were made of them; `wait` exited {waited}, `gaps` {gaps} and `verify` {verified}"
        )


play(case)
