"""With --dir, `get` never leaves a bad file, and a task's files are all of the winning attempt (C6, OUT1, SUS11).
A task writes a file for each of its inputs. The run's end is corrected from 4 frames to 2, so `get --pass --dir` exits 3 and names a redo.
After the redo the same command exits 0, and the task's directory has the replacement's 2 files beside 2 of the incomplete attempt.
With `control` the second `get` has a directory of its own."""

import os
from pathlib import Path

from clients.kit import shape
from cluster import need, until
from everyday.common import CONTROL, C, play

PROGRAM = 'n=0; while read -r _; do echo $n > "$BUTTERFLY_OUTPUT_DIR/part-$n"; n=$((n+1)); done < "$BUTTERFLY_INPUTS"; echo $n'


def case():
    with C(["sh", "-c", PROGRAM], shape()) as c:

        def whole():
            said = c.cli("wait 1 --timeout 5s", show=0)
            if "run `butterfly " in said.said:
                name = "redo-" + os.urandom(3).hex()
                c.must(said.said.partition("run `butterfly ")[2].partition("`")[0].replace("NEW-PASS", name))
                c.must(f"wait 1 --pass {name}")
            return said.returncode == 0

        c.must("run start 1 --span 4")
        c.frames(1, range(4))
        c.must("run end 1 --frames 4")
        c.must("wait 1")
        c.must("run end 1 --frames 2 --force")
        until("the results are incomplete", 30, lambda: "incomplete" in c.cli("get 1 --pass prompt --dir out", show=0).said)
        until("the redo has made the pass whole", 60, whole)
        folder = "again" if CONTROL else "out"
        got = c.cli(f"get 1 --pass prompt --dir {folder}", show=0)
        output = c.dir / folder / "1.s000.000000.prompt"
        need(got.returncode or output.read_text() == "2\n", "the replacement was not fetched")
        files = sorted(path.name for path in Path(f"{output}.files").iterdir())
        return got.returncode == 0 and len(
            files
        ) != 2, f"`get` exits {got.returncode}; the replacement has 2 files, and its directory {files}"


play(case)
