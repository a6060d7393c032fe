"""A worker that starts removes every scratch directory that it can flock. On NFS, a directory's flock is known to one machine only.

Two workers share a directory, as batch jobs do whose $TMPDIR is on NFS. The second starts,
twice, while a task of the first runs, which has written its file.
A filter has the second's flock succeed, as on another machine. The control has no filter."""

import fcntl
import hashlib
import os
import time

from cluster import need
from everyday.common import CONTROL, play
from outside.kit import Small, answering, installed
from promises.rig import soon

FLOCK = 73


def case():
    with installed({"program/reco.sh": 'sha256sum >"$BUTTERFLY_OUTPUT_DIR/sum"; sleep 4; echo done\n'}) as folder:
        c = Small(workers=2)
        c.config["programs"] = {"prompt": {"command": ["sh", "reco.sh"], "dir": str(folder / "program")}}
        first, second, *others = c.role("worker")
        for node in others:
            c.config["nodes"].remove(node["line"])
            c.nodes.remove(node)
        for node in first, second:
            del node["line"]["dir"]  # so they use $TMPDIR
        shared = folder / "tmp"
        shared.mkdir()
        options = {"env": {**os.environ, "TMPDIR": str(shared)}}
        c.as_node = lambda n: options if n["role"] == "worker" else {}
        with c:
            c.stop([second])
            c.take(1, 1)
            if not CONTROL:
                options["preexec_fn"] = answering(FLOCK, fcntl.LOCK_EX | fcntl.LOCK_NB, 0)
            for start in range(2):  # the first removal passes for an operator's `du`, for which the task is repeated
                if soon(10 if start else 60, lambda: list(shared.glob("*/*/out/sum"))):
                    c.start([second])
                    soon(2, lambda: not list(shared.glob("*/*/out/sum")))
                    time.sleep(0.5)
                    c.stop([second])
                else:
                    need(start, "the task did not write its file")
            row, output = c.output(60)
            need(row, f"there is no result: {output}")
            code, file = c.says("get", 1, "s000", 0, "--pass", "prompt", "--file", "sum")
            whole = file.startswith(hashlib.sha256(c.sent["s000", 0]).hexdigest())
            return not whole, f"the result is {row['status']}, with the output {output!r}; `get --file sum` exits {code}: {file[:120]}"


play(case)
