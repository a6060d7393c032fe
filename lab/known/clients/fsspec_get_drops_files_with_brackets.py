"""`fs.get(paths, "out/")` copies them all, and a Python listing or copy is never short without an error or a warning (TAG10, W10, OUT5).
Each task leaves adc[0].txt and adc[1].txt beside hits.txt. The paths that `fs.glob` gives are handed to `fs.get`, as in docs/python.md,
and it returns having copied a third of them. With `control` the names have no brackets."""

from clients.kit import python, shape
from cluster import need
from everyday.common import CONTROL, C, play

NAMES = ["hits.txt", "adc_0.txt", "adc_1.txt"] if CONTROL else ["hits.txt", "adc[0].txt", "adc[1].txt"]
READER = """
import butterfly.filesystem, pathlib, sys, warnings
warnings.simplefilter("error", butterfly.GapWarning)
fs = butterfly.filesystem.ButterflyFileSystem()
paths = fs.glob("runs/1/passes/prompt/streams/*/files/*/*")
print(len(paths), flush=True)
fs.get(paths, sys.argv[1] + "/")
print(sum(path.is_file() for path in pathlib.Path(sys.argv[1]).rglob("*")))
"""


def case():
    program = "cksum; " + "; ".join(f'echo 1 > "$BUTTERFLY_OUTPUT_DIR/{name}"' for name in NAMES)
    with C(["sh", "-c", program], shape()) as c:
        c.take(1, 3)
        ran = python(c, READER, c.dir / "out")
        listed, *copied = map(int, ran.stdout.split())
        need(listed == 18, f"{listed} files were listed, not 18")
        if not copied:
            return False, f"fs.get raised {ran.last}"
        return copied[0] < listed, f"fs.get returned with no warning, and copied {copied[0]} of {listed} files"


play(case)
