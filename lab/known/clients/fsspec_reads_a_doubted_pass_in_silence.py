"""Clients report success only for a whole pass, which has no result in doubt (SUS1, W10).
One frame of run 1 gets two contents, so `wait` exits 3 and `Client.get` warns. With every GapWarning made an error, as docs/python.md
advises, fsspec lists, opens and copies that pass's outputs, and nothing says so. With `control` no frame has two contents."""

from clients.kit import python, shape, two_contents
from cluster import need
from everyday.common import CONTROL, C, play

READER = """
import butterfly, butterfly.filesystem, sys, warnings
warnings.simplefilter("error", butterfly.GapWarning)
fs, path = butterfly.filesystem.ButterflyFileSystem(), "runs/1/passes/prompt/streams/s000/frames/0"
for name, read in {"Client.get": lambda: fs.client.get(1, "s000", 0, "prompt"),
                   "glob": lambda: fs.glob("runs/1/passes/prompt/streams/*/frames/*"),
                   "open": lambda: fs.open(path).read(),
                   "get": lambda: fs.get("runs/1/passes/prompt", sys.argv[1], recursive=True)}.items():
    try:
        read()
        print(name)
    except (butterfly.GapWarning, butterfly.IncompleteError):
        pass
"""


def case():
    with C(shape=shape()) as c:
        c.take(1, 3) if CONTROL else two_contents(c)
        ran = python(c, READER, c.dir / "copy")
        need(ran.returncode == 0, ran.said[-500:])
        silent, in_doubt = ran.stdout.split(), c.cli("wait 1", show=0).returncode == 3
        need(in_doubt != CONTROL, "the pass's doubt is not as it should be")
        return in_doubt and bool(
            silent
        ), f"the pass is {'in' if in_doubt else 'not in'} doubt, and these gave no warning: {', '.join(silent)}"


play(case)
