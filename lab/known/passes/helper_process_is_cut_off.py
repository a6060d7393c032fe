"""A program's first process exits 0, and a second one goes on with the output open. The task lasts until that is closed (docs/programs.md),
but the worker closes the second one's standard input and standard error under it, and commits what it then makes as `ok`.

    (none)   `setsid PROGRAM`, which forks: the program gets the end of its input after 64 KiB of the frame
    stderr   `exec > >(FILTER)`: the filter dies of SIGPIPE at its first word to standard error, with half of the output written
    control  both programs, with a first process that waits
"""
from common import *

CONTROL = "control" in sys.argv
COUNT = ["setsid", *(["--wait"] if CONTROL else []), "sh", "-c", "sleep 2; wc -c"]
FILTER = ["bash", "-c", "exec > >(cat; sleep 2; echo finishing >&2; echo trailer); wc -c" + ("; exec >&-; wait $!" if CONTROL else "")]
SIZE, CASES = 1_000_000, ("prompt", "filter") if CONTROL else ("filter",) if "stderr" in sys.argv else ("prompt",)
RIGHT = {"prompt": b"%d\n" % SIZE, "filter": b"%d\ntrailer\n" % SIZE}

with Small({"prompt": COUNT, "filter": FILTER}, streams=2) as c:
    c.send(range(3), data=lambda *_: os.urandom(SIZE))
    c.end("ridgeway", 3)
    c.cli("reprocess 1 filter --program filter", must=True, lines=0)
    wrong = []
    for name in CASES:
        c.cli(f"wait 1 --pass {name} --timeout 60s")
        outputs = [c.output(name, r["stream"], r["frame"]) for r in c.rows("ridgeway", name) if r["status"] == "ok"]
        say(f"{name}: the right output is {RIGHT[name]}, and those committed as ok are {outputs}")
        wrong += [output for output in outputs if output != RIGHT[name]]
        setup(wrong or len(c.rows("ridgeway", name)) == 6, "the pass did not finish")
    verdict(wrong, f"{len(wrong)} outputs were committed as ok after the worker had cut their program off")
