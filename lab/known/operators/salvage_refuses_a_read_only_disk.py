"""`salvage` copies the frames out of a stopped node's directory, and removes none (FND5).

A buffer has four frames that are nowhere else, and its filesystem has gone read-only, as ext4 does after an error.
The control mounts it writable. It needs root and `unshare`."""

import subprocess
from signal import SIGTERM

from cluster import binary
from operators.kit import CONTROL, Farm, play
from promises.rig import give_up


def main():
    with Farm(buffers=1, streams=1, stores=1, workers=0) as c:
        c.stop(c.role("store"))
        c.fill(1, range(4), 100_000)
        c.stop(c.nodes, SIGTERM)
        mount = f'mount --bind -o {"rw" if CONTROL else "ro"} "$0" "$0" || exit 99; exec "$1" salvage "$0" "$2"'
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            give_up("this needs root and unshare")
        done = subprocess.run(
            ["unshare", "--mount", "sh", "-c", mount, c.path(c.role("buffer")[0]), binary(), c.dir / "out"], capture_output=True, text=True
        )
        if done.returncode == 99:
            give_up(done.stderr)
        written = len(done.stdout.split())
        return written < 4, f"salvage exited {done.returncode} with {written} of 4 frames {done.stderr.strip().rpartition(': openat')[2]}"


play(main)
