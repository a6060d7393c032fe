"""TAG4, passes.md: "Moving the run's end later adds no frame that was not chosen". As bug 3255,
but the merge reads a pass with a span. The control's input has no span."""

import time

from history.kit import CONTROL, Farm, play, say
from passes.commands import cli, do, rows, send


def case():
    with Farm({"prompt": ["cat"], "add": ["sh", "-c", "cat $BUTTERFLY_INPUT"]}, deadline="40s", workers=1, streams=1, buffers=1) as c:
        do(c, "run start 1")
        send(c, 1, range(15))
        do(c, "run end 1 --frames 15")
        names = {
            "tens": "--input prompt --span 10",
            "merge": f"--input {'prompt' if CONTROL else 'tens'} --span 0 --frames 0-14",
            "raw": "--span 10 --frames 0-14",
            "ofraw": "--input raw --span 0",
        }
        for n, f in names.items():
            do(c, f"reprocess 1 {n} --program add {f}", 5)
            do(c, f"wait 1 --pass {n} --timeout 40s")
        send(c, 1, range(15, 25))
        do(c, "run end 1 --frames 25")
        time.sleep(5)
        for k in range(6):
            if todo := [r["redo"] for n in names for r in rows(c, 1, n) if r.get("redo")]:
                cli(c, todo[0].removeprefix("butterfly ").replace("NEW-PASS", f"x{k}"), 1)
                cli(c, f"wait 1 --pass x{k} --timeout 20s", 0)
        read = {
            n: (cli(c, f"wait 1 --pass {n} --timeout 20s", 0).returncode, len(cli(c, f"get 1 s000 0 --pass {n}", 0).stdout.split()))
            for n in names
        }
        say(read)
        return read["merge"] != (0, 15), "the merge of frames 0-14: `wait` exits {}, and it has {} frames".format(*read["merge"])


play(case)
