"""B5, B6 and P17: each saved frame gets one result, within the deadline if either site
has capacity. Each site has two workers, and no machine fails.
The program hangs on one frame, as on a database that does not answer, until each site has
its three attempts under way. The cause is then mended, and the
hung programs are ended with SIGTERM, as by `kill`. Any further attempt would succeed. If
the frame has no result when the deadline has passed, one worker
is restarted, to see whether one that is new to the frame gets it. With `control` the hung
programs are not signalled, and go on by themselves.

With `stores` nothing hangs and nothing is signalled, and only Ridgeway has workers. The
program exits 1 on the frame once, and during the second attempt
Ridgeway's stores are killed for 20 s. Its `control` leaves them running.

The deadline is set to two minutes, and it takes under three. `long` keeps the default of 15 minutes.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

from core.kit import CONTROL, A, B, Site, main
from promises.rig import give_up, must, soon

LONG, STORES = "long" in sys.argv, "stores" in sys.argv
DEADLINE, ODD = 900 if LONG else 120, ("s000", 5 if STORES else 100)  # a hundred frames show the keepers how long the program takes
TROUBLE = '[ $(wc -l < "$notes/attempts") = 1 ] && exit 1; sleep 3' if STORES else 'until [ -e "$notes/go-on" ]; do sleep 1; done'
PROGRAM = [
    "sh",
    "-c",
    (
        f"read kind notes; if [ $kind = odd ]; then echo $(date +%s) $$ >> "
        f'"$notes/attempts"; [ -e "$notes/mended" ] || {{ {TROUBLE}; }}; fi; echo ok'
    ),
]


def is_ours(pid):
    while pid > 1 and pid != os.getpid():
        pid = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[1])
    return pid == os.getpid()


def case():
    with Site(workers=2, slots=4, programs={"prompt": PROGRAM}, **({} if LONG else {"deadline": f"{DEADLINE}s"})) as c:
        (c.dir / "attempts").touch()
        if STORES:
            c.stop(c.pick(B, "worker"), signal.SIGTERM)
        c.ok("run", "start", 1)
        for n in range(ODD[1] + 1):
            for stream in c.info["streams"]:
                if c.offer(stream, n, (f"odd {c.dir}\n" if (stream, n) == ODD else f"plain {n}\n").encode())[0] != 201:
                    give_up("a frame was not taken")
            closed = time.time()
            time.sleep(0.1)

        def attempts():
            """When each began, and its process."""
            return [
                (max(round(int(at) - closed), 0), int(pid)) for at, pid in map(str.split, (c.dir / "attempts").read_text().splitlines())
            ]

        def result():
            return c.results(A).get(ODD) or c.results(B).get(ODD)

        must("the frame's attempts have begun", 60, lambda: len(attempts()) >= (2 if STORES else 6))
        time.sleep(0.5 if STORES else 9)  # the last is overdue too
        (c.dir / "mended").touch()
        if CONTROL:
            (c.dir / "go-on").touch()
        elif STORES:
            c.stop(c.pick(A, "store"))
            time.sleep(20)
            c.up(c.pick(A, "store"))
        else:
            for _, pid in attempts():
                os.kill(pid, signal.SIGTERM) if is_ours(pid) else give_up("a program's process is not this cluster's")
        must("the run ends", 30, lambda: c.command("run", "end", 1, "--frames", n + 1).returncode == 0)
        must(
            "the frame is saved, and every other has its result",
            30,
            lambda: c.states(A).get(ODD) == "saved" and len(set(c.results(A)) - {ODD}) == 2 * n + 1,
        )

        found = soon(closed + DEADLINE + 15 - time.time(), result)
        waited, began = time.time() - closed, [at for at, _ in attempts()]
        if found:
            return False, f"the frame's result is `{found[0]}` within {waited:.0f} s; its attempts began at {began} s"
        workers = json.loads(c.ok("status", "--json"))["workers"].values()
        print(c.status(), c.command("where", 1, *ODD).stdout, sep="\n")
        one = c.pick(A, "worker")[:1]
        c.stop(one, signal.SIGTERM)
        c.start(one)
        freed = soon(20, result)
        return True, (
            f"a saved frame has no result after {waited:.0f} s, with a deadline "
            f"of {DEADLINE} s, while {sum(w['busy'] for w in workers)} of "
            f"{sum(w['slots'] for w in workers)} slots are busy. Its attempts began "
            f"at {began} s. After a worker's restart its result is {freed and freed[0]}"
        )


main(case)
