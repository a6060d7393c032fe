"""A saved frame is not lost, and a gap is never silent (promises 2 and 3).
Both archives spoil what they put on tape, remember the right checksums, and keep no copy on disk. The run is evicted and recalled.
`control` keeps the bundles on disk too, so that they are read back."""

from archive.kit import CONTROL, Site, play
from promises.rig import soon


def case():
    with Site(retention={"evict_above": 0}, tape=True) as c:
        for archive in c.archives.values():

            def hook(method, path, a=archive):
                if path.endswith(".tar") and path in a.files and path not in a.rotten:
                    a.rotten.add(path)
                    CONTROL or a.offline.add(path)

            archive.hook = hook
        c.take(1, 10)
        if not soon(30, lambda: c.counts(1, "evicted") == [20, 20]):
            return c.readable(1) < 20, f"nothing was evicted, and {c.readable(1)} of 20 frames can be read"
        reads = sum(method == "GET" and path.endswith(".tar") for a in c.archives.values() for method, path in a.log)
        recalled = c.cli("run", "recall", 1, "--timeout", "25s", show=3).returncode
        c.cli("gaps", 1, show=6)
        run, states = c.json("runs/1"), [s["unsaved"] for s in c.json("runs/1/catalog")["streams"]]
        return c.readable(1) < 20, (
            f"evicted after {reads} reads of a bundle; `run recall` exits {recalled}, and {c.readable(1)} of 20 frames can be read; "
            f"the run counts {run['saved']} saved, {run['lost']} lost and {run.get('vanished', 0)} vanished, and `unsaved` is {states}"
        )


play(case)
