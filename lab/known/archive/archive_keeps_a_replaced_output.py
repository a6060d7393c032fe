"""A pass's bundles list what is incomplete or was replaced, and `retention.outputs` archives them (docs/archive.md, ARC13).
A prompt task of both streams runs without a lost frame, and the outputs are archived. The frame then comes, and the task is redone.
`control` has the archives refuse everything until then."""

import io
import json
import tarfile
import time

from archive.kit import CONTROL, RIDGEWAY, Site, play
from promises.rig import must, soon


def index(data):
    with tarfile.open(fileobj=io.BytesIO(data)) as tar:
        return json.load(tar.extractfile(tar.next()))


def case():
    with Site(retention={"outputs": ["prompt"]}, programs={"count": ["sh", "-c", "cksum; date +%N"]}) as c:
        archive = c.archives[RIDGEWAY]
        archive.status = 403 if CONTROL else None
        c.ok("run", "start", 1, "--program", "count", "--group", "all=*")
        c.send(1, [0, 1, 2, 4])
        c.send(1, [3], streams=["s001"])
        c.end_run(1, 5)
        c.ok("wait", 1, "--timeout", "90s")
        must("the outputs are archived", 60, lambda: CONTROL or archive.outputs(1))
        time.sleep(2)
        c.send(1, [3], streams=["s000"])
        must("the result is incomplete", 60, lambda: any(row.get("redo") for row in c.rows(RIDGEWAY)))
        c.ok("reprocess", 1, "again", "--redoes", "prompt", "--streams", "all", "--frames", 3)
        must("it is replaced", 60, lambda: any(row.get("replaced_in") for row in c.rows(RIDGEWAY)))
        archive.status = None

        def indexes():
            return [index(archive.files[p]) for p in archive.outputs(1) if "/prompt/" in p]

        marked = soon(45, lambda: any(i["lost"] for i in indexes()))
        return (
            not marked,
            (
                f"the archive has {len(indexes())} bundle of the pass; its members are "
                f"{[[m['frame'] for m in i['members']] for i in indexes()]}, and it leaves out {[i['lost'] for i in indexes()]}"
            ),
        )


play(case)
