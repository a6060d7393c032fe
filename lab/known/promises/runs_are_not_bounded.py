"""No token can make a node's memory grow without a bound. Here the control scope opens runs, each with 32 kB of parameters, and ends none.
With the argument `control`, it opens the same run each time."""
from common import *

RUNS = 200

with Rig(streams=1, buffers=1, workers=1, stores=1) as c:
    token, opened = (c.dir / "c/secrets/tokens/detector").read_text().strip(), 0
    body = json.dumps({"period": "1s", "parameters": {f"p{i}": os.urandom(500).hex() for i in range(32)}}).encode()
    for i in range(RUNS):
        c.run = 1 if CONTROL else 1 + i
        code, answer = must("a keeper answers", 30, lambda: (got := c.ask("ridgeway", "PUT", "", body, token=token))[0] not in (0, 429, 503) and got)
        if code // 100 != 2:
            verdict(False, f"run {c.run} is refused: {code} {answer}") if opened else give_up(f"{code} {answer}")
        opened = c.run
    verdict(opened == RUNS, f"one token has {opened} runs open, and none was refused")
