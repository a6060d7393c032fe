"""What is lost for good is called lost (docs/results.md).
A pass's results leave the ledger as a pack, after five minutes.
Every store is then emptied, and the keepers restart. One result is asked for.
`control` leaves Corbel's stores alone."""

import time

from admitted.kit import RIDGEWAY, Small
from cluster import need, until
from everyday.common import CONTROL, play
from promises.rig import soon


def case():
    with Small() as c:
        c.take(1, 5)
        need(c.wait() == 0, "the pass does not end")
        time.sleep(340)
        stores, keepers = c.pick(RIDGEWAY, "store") if CONTROL else c.role("store"), c.role("keeper")
        c.stop(keepers)
        c.wipe(stores)
        c.start(stores + keepers)
        until("all are back", 90, lambda: c.ready(stores + keepers))

        def answer():
            return c.ask(RIDGEWAY, "GET", "/passes/prompt/streams/s000/frames/0")

        soon(60, lambda: answer()[0] != 503)
        status, words = answer()
        return status == 503, f"after a minute the answer is {status}: {words[:200]!r}"


play(case)
