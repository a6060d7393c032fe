"""Other bytes that were sent under an evicted name are never served in the frame's place (docs/archive.md).
A run is evicted. An emptied buffer takes other bytes under one of its names, and one more frame comes late, so bundles are added.
`run restore` gets all of one archive's bundles, in both orders. `control` leaves the other bytes out."""

import io
import signal
import tarfile
import time

from archive.kit import CONTROL, RIDGEWAY, Site, play, say
from promises.rig import must, soon


def case():
    with Site(retention={"evict_above": 0}) as c:
        c.take(1, 10)
        for run in (2, 3):  # buffers remember the last two runs' frames
            c.take(run, 1)
        c.until_all(1, "evicted", 20)
        time.sleep(5)
        c.run, buffers = 1, c.pick("readout", "buffer")[:1]
        away = [n for n in c.nodes if n["role"] in ("keeper", "store")]
        c.wipe(buffers)  # so that it forgets which names are taken
        c.signal(away, signal.SIGSTOP)
        c.start(buffers)
        soon(5, lambda: c.ready(buffers))
        if not CONTROL:
            must("other bytes are taken", 20, lambda: c.put("s000", 3, b"another run") == 201)
        c.signal(away, signal.SIGCONT)
        time.sleep(10)
        c.end_run(1, 11, "--force")
        c.send(1, [10])
        c.until_all(1, "archived", 22)
        time.sleep(5)
        archive = c.archives[RIDGEWAY]
        for path in archive.bundles(1):
            with tarfile.open(fileobj=io.BytesIO(archive.files[path])) as bundle:
                say(path, [m.name.rpartition("/")[2] for m in bundle])
        c.cli("gaps", 1, show=6)
        files, wrong = archive.fetch(archive.bundles(1), c.dir / "back"), []
        for run, order in ((9001, files), (9002, files[::-1])):
            if c.cli("run", "restore", run, *order, show=3).returncode:
                c.cli("run", "end", run, "--frames", 11, "--force")
                wrong.append(f"the restore as {run} fails")
            waited = c.cli("wait", run, "--timeout", "40s", show=2).returncode
            code, body = c.read(run, "s000", 3)
            if (code, body) != (200, c.sent[1, "s000", 3]):
                wrong.append(
                    f"run {run} gives {code} {body[:20]}, `wait` exits {waited} and `gaps` {c.cli('gaps', run, show=4).returncode}"
                )
        return bool(wrong), "; ".join(wrong) or "both orders give the first bytes"


play(case)
