"""A task's files are all of its own attempt (OUT1, P7).
A resident program answers each frame at once, and a thread writes that frame's file 200
ms later. A result may then lack its file or fail, but
it must never have another frame's. With `control` the program waits for its thread."""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from admitted.kit import Small
from everyday.common import CONTROL, play

RECO = f"""import butterfly, threading, time

def write(task):
    time.sleep(0.2)
    (task.output_dir / "hits.txt").write_bytes(task.data)

def reconstruct(task):
    writer = threading.Thread(target=write, args=[task])
    writer.start()
    {"writer.join()" if CONTROL else ""}
    return b"done"

butterfly.serve(reconstruct)
"""


def case():
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy("python/src/butterfly/program.py", f"{folder}/butterfly.py")
        Path(folder, "reco.py").write_text(RECO)
        with Small({"command": [sys.executable, "-B", "reco.py"], "dir": folder, "resident": True}, slots=1, streams=1, buffers=1) as c:
            wrong, good, statuses = [], 0, []
            for number in (1, 2):
                c.begin_run(number)
                for n in range(8):
                    c.send([n])
                    time.sleep(0.7)
                c.end_run(8)
                statuses.append(c.wait())
                files = c.outputs(below="files/%d/hits.txt")
                good += len(files)
                wrong += [(number, n, body) for (stream, n), body in files.items() if body not in (None, c.sent[number, stream, n])]
            across = sum(not body.startswith(b"run %d " % number) for number, _, body in wrong)
            return bool(
                wrong
            ), f"{len(wrong)} of {good} `ok` results have another frame's file, {across} of them another run's; `wait` exited {statuses}"


play(case)
