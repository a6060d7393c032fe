"""python.md: the same script works for one frame, resident or shared. OUT1, B5: an output is its own task's work.

A script opens its table of gains once, as it loads, and each task seeks and reads in it.
With `pool` it makes a ProcessPoolExecutor once instead.
Each output under `shared: true` must be what the script gives by hand, or else a failure. The control is `resident: true`."""

import os
import struct
import sys

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, by_hand, installed

TABLE = """import butterfly, hashlib, struct

table = open("gains.bin", "rb")

def reconstruct(task):
    gains = []
    for (channel,) in struct.iter_unpack("<H", task.data):
        table.seek(4 * channel)
        gains.append(table.read(4))
    return hashlib.sha256(b"".join(gains)).hexdigest().encode()

butterfly.serve(reconstruct)
"""
POOL = """import butterfly, hashlib, multiprocessing, time
from concurrent.futures import ProcessPoolExecutor

def fit(part):
    time.sleep(0.02)
    return hashlib.sha256(part).hexdigest()[:8]

pool = ProcessPoolExecutor(2, multiprocessing.get_context("fork"))

def reconstruct(task):
    return " ".join(pool.map(fit, [task.data[i::4] for i in range(4)])).encode()

butterfly.serve(reconstruct)
"""


def case():
    with installed({"reco.py": POOL if "pool" in sys.argv else TABLE}, package=True) as folder:
        (folder / "gains.bin").write_bytes(struct.pack("<65536f", *(1 + i / 65536 for i in range(65536))))
        command = [sys.executable, "-B", "reco.py"]
        with Farm(
            {"reco": {"command": command, "dir": folder, "resident" if CONTROL else "shared": True, "timeout": "5s"}}, streams=4, slots=4
        ) as c:
            c.take(1, 10, data=lambda *_: os.urandom(40_000))
            c.ok("reprocess", 1, "reco", "--program", "reco")
            status, made = c.wait(1, "reco"), c.outputs(1, "reco")
            need(len(made) == 40 or not CONTROL and (made or c.fails(1, "reco")), f"there are {len(made)} outputs")
            wanted = {key[1:]: by_hand(folder, command, frame) for key, frame in c.sent.items()}
            wrong = [key for key, output in made.items() if output != wanted[key]]
            others = sum(
                any(part in output.split() for part in made[key].split() for other, output in wanted.items() if other != key)
                for key in wrong
            )
            return (
                bool(wrong),
                (
                    f"{len(wrong)} of {len(made)} `ok` outputs differ from the script's by "
                    f"hand, and {others} have another frame's results; `wait` exited {status}"
                ),
            )


play(case)
