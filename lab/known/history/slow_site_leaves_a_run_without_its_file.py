"""FND11, CAL8, B6: with one location slowed, a run can still be opened with its calibration, as it can with that location dark.
Corbel's link sags, and run 1's calibration, of 20 MB, is made at Ridgeway. Run control opens run 2
there with `--file gains=last:calibration`, and the detector sends meanwhile.
The opening waits for the file to crawl to Corbel. After a third of the deadline the
prompt pass begins with no file, and its results are committed as `ok`.
The control cuts Corbel off altogether, which is the greater fault.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from history.kit import CONTROL, play, say
from history.wan import FarFarm
from promises.rig import must, own_network, soon

PROGRAMS = {
    "prompt": ["sh", "-c", 'cat >/dev/null; echo "gains: ${BUTTERFLY_FILE_GAINS:+given}"'],
    "calibrate": ["head", "-c", "20000000", "/dev/urandom"],
}
CHAIN = {"calibration": {"program": "calibrate", "input": "prompt", "span": 0, "groups": {"all": ["*"]}}}


def case():
    with FarFarm(PROGRAMS, link={"delay": 0.0125}, stores=3, passes=CHAIN, deadline="45s") as c:
        c.ok("run", "start", 1)
        c.emit(range(2))
        must("the first results", 30, lambda: len(c.rows("ridgeway")) == 4)
        c.stop(c.pick("corbel", "worker"), signal.SIGTERM)
        c.cut("corbel") if CONTROL else c.impair("corbel", rate=250e3)
        must("run 1 ends", 30, lambda: c.command("run", "end", 1, "--frames", 2, "--site", "ridgeway").returncode == 0)
        c.ok("wait", 1, "--pass", "calibration", "--site", "ridgeway")
        c.run = 2
        with ThreadPoolExecutor() as pool:
            opening = pool.submit(c.command, "run", "start", 2, "--file", "gains=last:calibration", "--site", "ridgeway")
            c.emit(range(5))
        say("`run start` said:", opening.result().stdout, opening.result().stderr)
        soon(30, lambda: len(c.rows("ridgeway")) == 10)
        outputs = [
            c.ask("ridgeway", "GET", "/passes/prompt/streams/{stream}/frames/{frame}".format(**r))[1]
            for r in c.rows("ridgeway")
            if r["status"] == "ok"
        ]
        right, bare = outputs.count(b"gains: given\n"), outputs.count(b"gains: \n")
        return (
            right < 10,
            (
                f"`run start` exited {opening.result().returncode}; of 10 frames, "
                f"{right} were processed with the file, and {bare} are `ok` without it"
            ),
        )


own_network()
play(case)
