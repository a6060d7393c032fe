"""`salvage` checks every frame and removes none, so its exit 0 is what lets an operator empty a disk (FND5).

A stopped buffer has six frames that are nowhere else. Three copies of its directory get one fault each: a flipped bit, a data file
that is cut short, and a flipped bit beside a lost log. Each is salvaged twice. The control damages nothing."""

import os
import shutil
from signal import SIGTERM

from operators.kit import CONTROL, Farm, play
from promises.rig import give_up

SIZE, FRAMES = 2_000_000, 6


def flip(path):
    data = bytearray(path.read_bytes())
    data[1000] ^= 1
    path.write_bytes(data)


def main():
    with Farm(buffers=1, streams=1, stores=1, workers=0) as c:
        c.stop(c.role("store"))
        c.fill(1, range(FRAMES), SIZE)
        c.stop(c.nodes, SIGTERM)
        faults = {
            "flipped": lambda disk, files: flip(files[0]),
            "cut-short": lambda disk, files: os.truncate(files[-1], SIZE // 2),
            "flipped-and-no-log": lambda disk, files: (flip(files[0]), (disk / "log").unlink()),
        }
        broken, seen = False, []
        for name, fault in faults.items():
            disk = c.dir / name
            shutil.copytree(c.path(c.role("buffer")[0]), disk)
            files = sorted(p for p in (disk / "data").iterdir() if p.stat().st_size >= SIZE)
            if len(files) != FRAMES:
                give_up("the frames do not have a file each")
            if not CONTROL:
                fault(disk, files)
            for attempt in (1, 2):
                out = c.dir / f"{name}-{attempt}"
                code = c.command("salvage", disk, out).returncode
                written = len([p for p in out.rglob("*") if p.is_file()])
                broken |= code == 0 and written < FRAMES
                seen.append(f"{name} #{attempt}: exit {code} with {written} of {FRAMES}")
        return broken, "; ".join(seen)


play(main)
