"""The signer leaves `:443` out of the host that it signs, and returns that host as a
header to send. Butterfly drops the header, and sends the port.

The bucket is on port 443 of a loopback address. The control's url does not name the port."""

from cluster import need
from everyday.common import CONTROL, play
from outside.kit import S3, Small
from promises.rig import soon


def case():
    with S3(port=443) as bucket:
        if CONTROL:
            bucket.settings["url"] = bucket.settings["url"].replace(":443/", "/")
        with Small([bucket]) as c:
            c.take(1, 3)
            if soon(40, lambda: c.evicted(1, "ridgeway")):
                return False, "the run is archived and evicted"
            need(set(bucket.refusals) == {"SignatureDoesNotMatch"}, f"the bucket refused for other reasons: {set(bucket.refusals)}")
            return True, f"all {len(bucket.log)} requests had a wrong signature; status: {c.complaints()}"


play(case)
