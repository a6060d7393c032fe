"""A deletion is refused until every archive passes the check, which needs tape, and has the named outputs (docs/archive.md).
The archives keep the bundles of outputs in their disk caches, and say `DISK`. The run is deleted for good.
`control` has them say that of the bundles of frames."""

import time

from archive.kit import CONTROL, Handler, Site, play
from promises.rig import must


def case():
    answer = Handler.answer

    def still_on_disk(self, status, body=b"", **headers):
        for file in body if isinstance(body, list) else []:
            if "locality" in file and file["path"].endswith(".tar") and ("/passes/" in file["path"]) != CONTROL:
                file["locality"] = "DISK"
        answer(self, status, body, **headers)

    Handler.answer = still_on_disk
    with Site(retention={"outputs": ["prompt"]}, tape=True) as c:
        c.take(1, 10)
        must("all is copied", 60, lambda: all(len(a.outputs(1)) == len(a.bundles(1)) == 2 for a in c.archives.values()))
        time.sleep(5)
        deleted = c.cli("run", "delete", 1, show=2).returncode or c.cli("run", "delete", 1, "--now", show=2).returncode
        return deleted == 0, f"`run delete` exits {deleted}, while neither archive has the {'frames' if CONTROL else 'outputs'} on tape"


play(case)
