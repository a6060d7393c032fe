"""A worker takes EAGAIN from F_SETLEASE to mean that a file is still being written. NFSv4
gives that for every file of which it holds no delegation.

A filter has the workers' F_SETLEASE answer as such a mount does. The program writes one file, and exits. The control has no filter."""

import errno
import fcntl
import hashlib

from everyday.common import CONTROL, play
from outside.kit import Small, answering

FCNTL = 72


def case():
    c = Small()
    c.config["programs"] = {"prompt": {"command": ["sh", "-c", 'sha256sum >"$BUTTERFLY_OUTPUT_DIR/sum"; echo done']}}
    c.as_node = lambda n: {"preexec_fn": answering(FCNTL, fcntl.F_SETLEASE, errno.EAGAIN)} if n["role"] == "worker" and not CONTROL else {}
    with c:
        c.take(1, 1)
        row, output = c.output(60)
        if not row:
            return True, f"a program that ends at once has no result after 60 s: {output}"
        file = c.command("get", 1, "s000", 0, "--pass", "prompt", "--file", "sum").stdout
        return not file.startswith(
            hashlib.sha256(c.sent["s000", 0]).hexdigest()
        ), f"the result is {row['status']}, with the file {file[:16]!r}"


play(case)
