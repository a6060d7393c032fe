"""What one user writes must stay text when a command shows it to another.
A physicist begins a pass with a parameter that has a terminal's control sequences, and the program quotes it as it fails on one frame.
The admin's `pass show`, `results`, `where` and `provenance` then run on a terminal. The control's parameter is plain."""

import contextlib
import os
import pty
import subprocess

from cluster import binary, need
from guards.kit import CONTROL, Site, play

MARK = "\x1b]0;a new title\x07\x1b[2J\x1b[H"


def on_terminal(c, *argv):
    ours, theirs = pty.openpty()
    command = subprocess.Popen(
        [binary(), *map(str, argv)], stdout=theirs, stderr=theirs, env={**os.environ, "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")}
    )
    os.close(theirs)
    shown = b""
    with contextlib.suppress(OSError):
        while part := os.read(ours, 65536):
            shown += part
    command.wait()
    os.close(ours)
    return shown


def case():
    with Site() as c:
        c.configure(
            {
                "cut": {
                    "command": [
                        "sh",
                        "-c",
                        'cat >/dev/null; test $BUTTERFLY_FRAME != 1 || { echo "bad cut: $BUTTERFLY_PARAM_CUT" >&2; exit 1; }',
                    ]
                }
            }
        )
        c.take(1, 4)
        begun = c.cli(
            "reprocess",
            1,
            "trial",
            "--program",
            "cut",
            "--streams",
            "s000",
            "--param",
            "cut=" + ("" if CONTROL else MARK) + "All is well",
            token="physicist",
        )
        if begun.returncode in (2, 6):
            return False, "the parameter was refused"
        c.must("wait", 1, "--pass", "trial", "--timeout", "90s")
        commands = [
            ("pass", "show", 1, "trial"),
            ("results", 1, "--pass", "trial"),
            ("where", 1, "s000", 1),
            ("provenance", 1, "trial", "s000", 0),
        ]
        shown = {argv[0]: on_terminal(c, *argv) for argv in commands}
        need(all(b"All is well" in text for text in shown.values()) or not CONTROL, "a command does not show the text")
        raw = [name for name, text in shown.items() if MARK.encode() in text]
        return bool(raw), f"{len(raw)} of 4 commands hand the physicist's control sequences to the admin's terminal: {raw}"


play(case)
