"""The check signs an address for 900 s, and only then waits for a turn to read. One that
has expired counts as a bundle that does not read back.

To be quick, each bundle takes 4 s to read, and the bucket's clock is 890 s ahead, which leaves an address 10 s.
That stands for bundles that take six minutes each. The control reads as slowly, with a true clock."""

import time

from cluster import need, until
from everyday.common import CONTROL, play, say
from outside.kit import S3, Small
from promises.rig import soon


def case():
    with S3() as bucket, Small([bucket]) as c:
        bucket.now = lambda: time.time() + (0 if CONTROL else 890)
        bucket.before_reading = lambda path: path.endswith(".tar") and time.sleep(4)
        c.take(1, 24)
        until("the run is copied", 60, lambda: len(bucket.bundles()) == 24)
        evicted = soon(100, lambda: c.evicted(1, "ridgeway"))
        need(set(bucket.refusals) <= {"RequestHasExpired"}, f"the bucket refused for other reasons: {set(bucket.refusals)}")
        again = bucket.count("PUT", ".tar") - 24
        say("status:", c.complaints())
        return not evicted or again > 0, (
            f"the run is {'' if evicted else 'not '}evicted; {len(bucket.refusals)} addresses had expired, "
            f"{bucket.count('GET', '.tar', 200)} reads were made of 24 bundles, and {again} sound ones were sent again"
        )


play(case)
