"""Nobody can discard a pass that an unfinished one reads (OWN7).
Corbel's keeper is paused for a moment just after it is asked to discard a pass, and
meanwhile a reader of that pass begins at Ridgeway, and is not stalled.
The discard must then be refused. It is tried 40 times. With `control` the discard is asked for after the pause."""

import http.client
import json
import signal
import time

from admitted.kit import CORBEL, RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import soon

TRIES = 40


def case():
    with Small(programs={"slow": ["sh", "-c", "sleep 1; cat $BUTTERFLY_INPUTS"]}, streams=1, buffers=1, slots=4) as c:
        keeper, both = c.pick(CORBEL, "keeper"), []
        c.take(1, 8)
        for i in range(TRIES):
            need(c.begin(f"first{i}") // 100 == 2, "a pass did not begin")
        until("they are complete", 90, lambda: all(c.get(f"/passes/first{i}", CORBEL).get("complete") for i in range(TRIES)))
        for i in range(TRIES):
            time.sleep(0.3)
            discard = http.client.HTTPSConnection(keeper[0]["addr"], context=c.tls, timeout=30)
            discard.connect()
            asking = "POST", f"/v1/runs/1/passes/first{i}/discard", None, {"Authorization": "Bearer " + c.info["token"]}
            if not CONTROL:
                discard.request(*asking)
            time.sleep(0.0002 * (i % 20))
            c.signal(keeper, signal.SIGSTOP)
            code, body = c.ask(RIDGEWAY, "PUT", f"/passes/second{i}", json.dumps({"program": "slow", "input": f"first{i}"}).encode())
            c.signal(keeper, signal.SIGCONT)
            if CONTROL:
                discard.request(*asking)
            both += [i] * (discard.getresponse().status == 200 and code // 100 == 2 and not json.loads(body).get("stalled"))
        soon(60, lambda: all(c.get(f"/passes/second{i}").get("complete") for i in both))
        stuck = [
            i
            for i in both
            if "cancelled" in c.get(f"/passes/second{i}").get("stalled", "") and not c.get(f"/passes/second{i}").get("complete")
        ]
        return (
            bool(both),
            (
                f"a pass was discarded after its reader had begun in {len(both)} of {TRIES} "
                f"tries, and {len(stuck)} of those readers are stalled without their inputs"
            ),
        )


play(case)
