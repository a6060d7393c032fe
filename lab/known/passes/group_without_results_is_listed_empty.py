"""fsspec's `glob` of a group's outputs gives nothing, with no error and no GapWarning, while that group has no result yet. `ls` says that there is no such directory.
It needs the Python package's dependencies.

    (none)    the pass has groups
    manifest  `Client.manifest` of a run that is open, and of one whose pass is unfinished, gives no warning either
    control   the pass has no groups
"""
import warnings

from common import *

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "python/src"))
import butterfly
from butterfly.filesystem import ButterflyFileSystem


def silent(what, listing):
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        found = listing()
    warned = [str(w.message) for w in warned if w.category is butterfly.GapWarning]
    say(f"{what}: {len(found)} entries; warnings: {warned}")
    return not warned


with Small({"prompt": ["cat"], "slow": ["sleep", "600"]}, streams=2) as c:
    fs = ButterflyFileSystem(connect=str(c.dir / "c/cluster.json"))
    c.send(range(4))
    c.all_saved(8)
    quiet = "manifest" in sys.argv and silent("the manifest of the open run", lambda: fs.client.manifest(1))
    c.end("ridgeway", 4)
    flags, group = ("", "s000") if "control" in sys.argv else ("--group all=*", "all")
    c.cli(f"reprocess 1 slices --program slow {flags}", must=True)
    say(c.brief("slices"))
    if "manifest" in sys.argv:
        quiet |= silent("the manifest with an unfinished pass", lambda: fs.client.manifest(1))
    else:
        pattern = f"runs/1/passes/slices/streams/{group}/frames/*"
        quiet = silent(pattern, lambda: fs.glob(pattern))
    verdict(quiet, "a listing lacks what is still to come, and " + ("does not say so" if quiet else "says so"))
