"""Bug 2614. A request that was given up undoes no later command (RUN9).
A plain HTTP client gives up a pause, a resumption and a reopening, each of which a proxy holds. Each is then given directly,
and so is its opposite. Only then does the proxy connect, and send the old request. With `control` it had connected at once."""

import http.client
import threading
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, Quiet, play, run, say


def deliver_late(c: Small, path: str, *commands: str) -> None:
    """Has a proxy hold a POST to `path` until its client has given up and `commands` have been carried out."""
    held, go, answers = threading.Event(), threading.Event(), []

    class Proxy(Quiet):
        def do_POST(self) -> None:
            keeper = http.client.HTTPSConnection(c.pick(RIDGEWAY, "keeper")[0]["addr"], context=c.tls, timeout=30)
            if CONTROL:
                keeper.connect()
            held.set()
            go.wait()
            keeper.request("POST", self.path, None, dict(self.headers))
            answers.append(keeper.getresponse().status)

    url, token = c.serve(Proxy) + "/v1/runs/1" + path, "Authorization: Bearer " + c.info["token"]
    asked = run("curl", "-s", "--max-time", 3, "--noproxy", "*", "--cacert", c.own_ca, "-H", token, "-X", "POST", url, show=0)
    need(asked.returncode == 28 and held.wait(30), "the proxy holds no request that was given up")
    for command in commands:
        c.must(*command.split())
    time.sleep(1)
    go.set()
    until("the proxy has its answer", 30, lambda: answers)
    say(f"the late {path} got {answers[0]}")


def case() -> tuple[bool, str]:
    with Small() as c:
        c.begin_run(1)
        c.send(range(3))
        pause, resume, undid = "pass pause 1 prompt", "pass resume 1 prompt", {}
        deliver_late(c, "/passes/prompt/pause", pause, resume)
        undid["pause"] = c.get("/passes/prompt")["state"] == "paused"
        c.must(*pause.split())
        deliver_late(c, "/passes/prompt/resume", resume, pause)
        undid["resume"] = c.get("/passes/prompt")["state"] != "paused"
        c.end_run(3)
        deliver_late(c, "/reopen", "run reopen 1", "run end 1 --frames 3")
        need(found := c.get(), "the run cannot be read")
        undid["reopen"] = not found.get("ended")
        late = [name for name, shown in undid.items() if shown]
        return bool(late), "late requests that undid a later command: " + (", ".join(late) or "none")


play(case)
