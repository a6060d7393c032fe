"""With `newest:PASS` and a span, each span's frames get the calibration of the span before (CAL4), however long the run is (B15).
A run with such a calibration, and a prompt pass whose tasks gather inputs, is kept live
for two minutes, and a reader asks for a recent output now and then.
The answer's time grows with the run's results, since the keeper judges every earlier one
again. With `long`, the run goes on for up to twelve minutes,
until that takes over 5 s and keepers give up judging a calibration. The control has the
same passes, but the prompt pass takes no calibration."""

import os
import statistics
import subprocess
import sys
import threading
import time

from cluster import binary, need
from guards.kit import CONTROL, Site, play, say

SPAN, SECONDS = 500, 720 if "long" in sys.argv else 120
RESIDENT = """import json, sys
frames, answers = sys.stdin.buffer, sys.stdout.buffer
for line in frames:
    frame = json.loads(line)
    frames.read(frame["size"])
    answers.write(json.dumps({"attempt": frame["attempt"], "size": 1}).encode() + b"\\nx")
    answers.flush()
"""


def case():
    with Site() as c:
        prompt = {"program": "one", "span": 1, **({} if CONTROL else {"files": {"gains": "newest:calibration"}})}
        c.configure(
            {"one": {"command": [sys.executable, "-S", "-c", RESIDENT], "resident": True}},
            passes={"prompt": prompt, "calibration": {"program": "one", "input": "prompt", "span": SPAN, "groups": {"all": ["*"]}}},
        )
        time.sleep(2)
        c.must("run", "start", 1, token="detector")
        env, streams = {**os.environ, "BUTTERFLY_CONNECT": str(c.dir / "c/cluster.json")}, list(c.info["streams"])
        senders = [
            subprocess.Popen(
                [binary(), "send", "1", s, "--frame-size", "16B"],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=env,
            )
            for s in streams
        ]
        samples, done, skipped = [], [0], 0

        def detector():  # it stays a few spans ahead of the results
            sent = 0
            while not c.over:
                done.append(max(done[-1], next((p["done"] for p in c.get("/runs/1").get("passes", []) if p["name"] == "prompt"), 0)))
                if sent < done[-1] // len(streams) + 3 * SPAN:
                    sent += 100
                    for sender in senders:
                        sender.stdin.write(os.urandom(16 * 100))
                        sender.stdin.flush()
                time.sleep(0.1)

        threading.Thread(target=detector, daemon=True).start()
        try:
            end = time.monotonic() + SECONDS
            while time.monotonic() < end and skipped < 3:
                time.sleep(5 if SECONDS < 200 else 15)
                count, began = done[-1], time.monotonic()
                n = count // len(streams) - SPAN
                if n > 0 and c.call("GET", f"/runs/1/passes/prompt/streams/s000/frames/{n}", token="reader", timeout=60)[0] == 307:
                    samples.append((count, time.monotonic() - began))
                    say(f"{count} results: a GET of a recent output takes {samples[-1][1]:.3f} s")
                skipped = min(c.log(k).count("cannot tell whether a calibration is whole") for k in c.keepers)
            if skipped:
                say(c.cli("pass", "show", 1, "prompt").said)
                n = done[-1] // len(streams) - 100
                say(
                    f"frame {n} was given",
                    c.get(f"/runs/1/passes/prompt/streams/s000/frames/{n}/result?inputs=false", timeout=60).get("files"),
                )
        finally:
            c.over = True
            time.sleep(0.5)
            for sender in senders:
                sender.kill()
                sender.wait()
        need(len(samples) >= 10 and samples[-1][0] > 10000, "too few results were made")
        first, last = (statistics.median(seconds for _, seconds in part) for part in (samples[:5], samples[-5:]))
        return last > 0.15 and last > 3 * first or skipped > 0, (
            f"a GET of a recent output takes {first:.3f} s at {samples[2][0]} results, and {last:.3f} s at {samples[-3][0]}; "
            f"every keeper gave up on {skipped} calibrations"
        )


play(case)
