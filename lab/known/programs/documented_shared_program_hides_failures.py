"""programs.md, "Shared programs": the page's own example, with the page's resident loop
as its `serve`. An output is the program's whole work.

The function runs a tool with subprocess.run(check=True), and on odd frames the tool fails half way. None of those may be `ok`.
The control restores SIGCHLD in each fork."""

import re
import sys
import textwrap
from pathlib import Path

from cluster import need
from everyday.common import CONTROL, play
from programs.kit import Farm, installed

START = """import json, signal, subprocess

def load_geometry():
    return None

def reconstruct(data, parameters):
    %s
    tool = "echo first half; test %%d = 0 || exit 1; echo second half" %% (int(data.split()[-1]) %% 2)
    return subprocess.run(tool, shell=True, check=True, stdout=subprocess.PIPE).stdout

def serve(frames, answers):
""" % ("signal.signal(signal.SIGCHLD, signal.SIG_DFL)" if CONTROL else "")


def case():
    blocks = re.findall(r"```python\n(.*?)```", Path("docs/programs.md").read_text(), re.S)
    loop, shared = (next(block for block in blocks if word in block) for word in ("for line in frames", "recv_fds"))
    script = START + textwrap.indent(loop[loop.index("for line in frames") :], "    ") + shared
    with (
        installed({"reco.py": script}) as folder,
        Farm({"prompt": {"command": [sys.executable, "reco.py"], "dir": folder, "shared": True}}) as c,
    ):
        c.take(1, 5)
        status, made = c.wait(1), c.outputs(1)
        need(sum(b"second half" in output for output in made.values()) == 6, "the even frames did not succeed")
        short = sum(b"second half" not in output for output in made.values())
        return short > 0, f"{short} of the 4 tasks whose tool failed are `ok`, with half an output; `wait` exited {status}"


play(case)
