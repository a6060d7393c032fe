"""Frames wait for a calibration for `calibration_wait` at most (CAL2), each gets its
result (B6), and restarting nodes one at a time is safe (O1).
400 short runs are taken, each with the last one's calibration, and their results are left
five minutes to be packed. The keepers are restarted one by one,
and a new run is taken while the stores answer as slowly as spinning disks: they are paused for 25 ms at a time.
The control has the same slow stores, but no restart. It takes about twelve minutes."""

import os
import re
import signal
import threading
import time

from cluster import need, until
from guards.kit import CONTROL, Site, play, say

RUNS = 400


def take(c, run):
    until(
        "the run opens", 30, lambda: c.call("PUT", f"/runs/{run}", {"period": "1s", "streams": ["s000"]}, token="detector")[0] in (200, 201)
    )
    c.send(run, [0], ["s000"])
    until("the run ends", 30, lambda: c.call("POST", f"/runs/{run}/end", {"frames": 1}, token="detector")[0] == 200)


def shown(c, run, name, at=None):
    return next((p for p in c.get(f"/runs/{run}", at=at).get("passes", []) if p["name"] == name), {})


def calibrated(c, run, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end and shown(c, run, "calibration").get("state") != "complete":
        time.sleep(0.03)
    return time.monotonic() < end


def slow_down(c, stop):
    pids = [n["pid"] for n in c.role("store") if c.ours(n)]
    while not stop.is_set():
        for number, seconds in ((signal.SIGSTOP, 0.025), (signal.SIGCONT, 0.001)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)


def case():
    with Site() as c:
        c.configure(
            {"fit": {"command": ["echo", "gains"]}},
            deadline="60s",
            passes={
                "prompt": {"files": {"gains": "newest:calibration"}},
                "calibration": {"program": "fit", "input": "prompt", "span": 0, "groups": {"all": ["*"]}},
            },
        )
        for run in range(1, RUNS + 1):
            take(c, run)
            need(calibrated(c, run, 60), f"run {run} got no calibration")
        need(shown(c, RUNS, "prompt").get("files", {}).get("gains", "").startswith(f"runs/{RUNS - 1}/"), "the runs form no chain")
        for keeper in c.keepers:
            need(c.call("GET", f"/runs/{RUNS}/passes/calibration", at=keeper)[0] == 200, "the last calibration is not shown")
        say(f"{RUNS} runs are taken")
        time.sleep(315)
        for keeper in [] if CONTROL else c.keepers:
            c.restart([keeper])
            until("the keeper is ready", 60, lambda keeper=keeper: c.http("GET", f"https://{keeper['addr']}/readyz")[0] == 200)
        stop = threading.Event()
        (slow := threading.Thread(target=slow_down, args=(c, stop))).start()
        try:
            began = time.monotonic()
            take(c, RUNS + 1)
            done, took = calibrated(c, RUNS + 1, 90), time.monotonic() - began
            prompt, tries = shown(c, RUNS + 1, "prompt"), sum(c.log(k).count("cannot begin the prompt pass yet") for k in c.keepers)
            say(re.findall(r"cannot begin the prompt pass yet.*", c.log(c.keepers[0]))[-1:])
            say(prompt.get("waiting", ""), c.cli("status").said[:500])
        finally:
            stop.set()
            slow.join()
        if not done:
            say("with quick stores again, it is processed:", calibrated(c, RUNS + 1, 30))
        return (
            not prompt.get("done"),
            (
                f"after {took:.0f} s the new run has {prompt.get('done')} of 1 results, "
                f"with a deadline of 60 s; keepers gave up beginning its pass {tries} times"
            ),
        )


play(case)
