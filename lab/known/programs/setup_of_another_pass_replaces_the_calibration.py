"""CAL10, WRK1, PASS10: a `setup` is kept for each set of files, and a resident program's scratch files may have fixed names.

The `setup` unpacks the pass's calibration, a tar file, into `calib`, and returns that
path. Three passes follow each other, with calibrations A, B and A.
Each output must be made with its own pass's. The control starts the same script for each frame."""

import io
import sys
import tarfile

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

RECO = """import butterfly, pathlib, tarfile

def load(settings):
    tarfile.open(settings.file("calibration")).extractall("calib")
    return pathlib.Path("calib").resolve()

butterfly.serve(lambda task: (task.loaded / f"{task.stream}.txt").read_bytes(), setup=load)
"""


def case():
    with (
        installed({"reco.py": RECO}, package=True) as folder,
        Farm({"reco": {"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident": not CONTROL}}) as c,
    ):
        c.take(1, 20)
        files, wrong = {}, {}
        for version in (b"A", b"B"):
            with tarfile.open(c.dir / "calibration.tar", "w") as archive:
                for stream in c.info["streams"]:
                    member = tarfile.TarInfo(f"{stream}.txt")
                    member.size = 1
                    archive.addfile(member, io.BytesIO(version))
            files[version] = c.ok("file", "put", c.dir / "calibration.tar").strip()
        for name, version in (("first", b"A"), ("second", b"B"), ("third", b"A")):
            c.ok("reprocess", 1, name, "--program", "reco", "--file", f"calibration={files[version]}")
            need(c.wait(1, name) == 0 and len(made := c.outputs(1, name)) == 40, f"pass {name} did not finish")
            wrong[name] = sum(output != version for output in made.values())
        return any(wrong.values()), f"of each pass's 40 `ok` outputs, so many were made with the other calibration: {wrong}"


play(case)
