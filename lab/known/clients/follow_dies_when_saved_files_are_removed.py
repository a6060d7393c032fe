"""`send --follow` runs until it is interrupted, may be run again, and its files may be
removed once `gaps` shows them saved (C2, C12, SB24).
It sends 1,500 files, is stopped, and is run again. The saved files are then removed, as docs/commands.md says, while it is going over them.
It exits 1 at the first that is gone, and the detector's next frame is not sent. With `control` no file is removed."""

import os
import signal
import subprocess
import time
from pathlib import Path

from clients.kit import shape
from cluster import binary, until
from everyday.common import CONTROL, C, play, replace

OLD = 1500


def case():
    with C(["wc", "-c"], shape(rate="40MB/s")) as c:
        folder = c.dir / "frames"
        folder.mkdir()
        for n in range(OLD):
            (folder / f"{n:06}.raw").write_bytes(os.urandom(100_000))
        c.must("run start 1 --streams s000")
        argv = [binary(), "send", "1", "s000", "--follow", folder, "--connect", c.connect]

        def reads(process):
            return int(Path("/proc", str(process.pid), "io").read_text().split()[1])

        with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
            try:
                until("all are saved", 90, lambda: len(c.saved("corbel")) == OLD)
            finally:
                first.send_signal(signal.SIGINT)
        c.must("gaps 1")
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as again:
            try:
                limit = time.monotonic() + 5
                while reads(again) < 1_000_000 and time.monotonic() < limit:  # it has begun to go over them
                    time.sleep(0.005)
                for n in reversed(range(0 if CONTROL else OLD)):
                    (folder / f"{n:06}.raw").unlink()
                replace(c.dir / "next", "the next frame")
                os.rename(c.dir / "next", folder / f"{OLD:06}.raw")
                until("it ends, or sends the next frame", 60, lambda: again.poll() is not None or ("s000", OLD) in c.saved("corbel"))
                code = again.poll()
            finally:
                again.send_signal(signal.SIGINT)
            said = again.stderr.read().strip().replace(str(c.dir), "DIR")
        return (
            code is not None,
            "it went on, and sent the next frame" if code is None else f"it exits {code}, with the next frame unsent: {said}",
        )


play(case)
