"""A frame is processed at whichever site can do it.
Only Ridgeway has a worker, and one of its stores dies. Corbel has every frame. A later pass is given a minute.
`control` leaves the store alone."""

from admitted.kit import CORBEL, RIDGEWAY, Small
from everyday.common import CONTROL, play


def case():
    with Small() as c:
        c.take(1, 20)
        c.must("verify", 1)
        c.stop(c.pick(CORBEL, "worker") + ([] if CONTROL else c.pick(RIDGEWAY, "store")[:1]))
        c.must("reprocess", 1, "later", "--program", "prompt")
        waited = c.wait("later")
        return waited != 0, f"`wait` exits {waited}, with {len(c.rows(RIDGEWAY, 'later'))} of 40 results"


play(case)
