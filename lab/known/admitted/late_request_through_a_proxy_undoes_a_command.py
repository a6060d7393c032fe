"""A request that was given up undoes no later command (RUN9).
A plain HTTP client asks, through a proxy that ends TLS, for a run's end, and gives up.
The end is given directly, and the run is reopened and goes on.
The proxy then connects, and sends the old request. The run must stay open. With `control` the proxy had connected at once."""

import http.client
import threading
import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, Quiet, play, run
from promises.rig import soon


def case():
    with Small() as c:
        go, answers = threading.Event(), []

        class Proxy(Quiet):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                keeper = http.client.HTTPSConnection(c.pick(RIDGEWAY, "keeper")[0]["addr"], context=c.tls, timeout=30)
                if CONTROL:
                    keeper.connect()
                go.wait(60)
                keeper.request("POST", self.path, body, dict(self.headers))
                answers.append(keeper.getresponse().status)

        c.begin_run(1)
        c.send(range(3))
        proxy = c.serve(Proxy)
        asked = run(
            "curl",
            "-s",
            "--max-time",
            2,
            "--noproxy",
            "*",
            "--cacert",
            c.own_ca,
            "-H",
            "Authorization: Bearer " + c.info["token"],
            "--json",
            '{"frames": 3}',
            proxy + "/v1/runs/1/end",
            show=0,
        )
        need(asked.returncode == 28, "the client did not give up")
        c.end_run(3)
        c.must("run", "reopen", 1)
        time.sleep(1)
        go.set()
        until("the proxy has its answer", 30, lambda: answers)
        ended = c.get().get("ended")
        c.send(range(3, 6))
        soon(15, lambda: len(c.results(RIDGEWAY)) == 12)
        return bool(ended), (
            f"the late request got {answers[0]}, and the reopened run is "
            f"{'ended' if ended else 'open'}; {len(c.results(RIDGEWAY))} of 12 frames have results; "
            f"`status --check` exited {c.cli('status', '--check', show=0).returncode}"
        )


play(case)
