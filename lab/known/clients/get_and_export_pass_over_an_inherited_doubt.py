"""All that is made of a run whose number was used twice is in doubt, and `get --pass` exits 3 for it (SUS8, SUS1, C9).
Run 2 takes its calibration from run 1. The detector then sends new frames under the number 1, so `wait 2` exits 3. But `get` of run 2's
outputs by frame, `file get` and `export` exit 0 with no note or mark, and Python gives no
warning. With `control` no number is used twice."""

import time

from clients.kit import python, shape
from cluster import need, until
from everyday.common import CONTROL, C, play

READER = """
import butterfly, warnings
warnings.simplefilter("error", butterfly.GapWarning)
butterfly.Client().get(2, "s000", 0, "prompt")
"""


def case():
    with C(shape=shape()) as c:
        c.take(1, 2)
        c.must("run start 2 --file gains=runs/1/passes/prompt/streams/s000/frames/0")
        c.frames(2, range(2))
        c.must("run end 2 --frames 2")
        c.must("wait 2")
        if not CONTROL:
            c.run = 1
            need({c.put(stream, 0, b"today's") for stream in c.info["streams"]} == {409}, "the new frames were not rejected")
            until("run 2 is in doubt", 60, lambda: "accept-doubt" in c.cli("wait 2", show=0).said)
            time.sleep(3)
        lines = ["get 2 s000 0-1 --pass prompt", "file get runs/2/passes/prompt/streams/s000/frames/0", "export 2 manifest.csv"]
        answers = {line: c.cli(line, show=0) for line in lines} | {"Client.get": python(c, READER)}
        silent = [line for line, answer in answers.items() if answer.returncode == 0 and not answer.stderr]
        code = c.cli("wait 2", show=0).returncode
        return code == 3 and bool(
            {lines[0], "Client.get"} & set(silent)
        ), f"`wait 2` exits {code}, and these succeed with no word: {silent}"


play(case)
