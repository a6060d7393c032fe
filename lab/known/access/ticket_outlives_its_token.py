"""A revoked token must open nothing (bug 3166). A reader is sent on to a store, its token is revoked, and it asks
for that address again. With `control` it asks the keeper again instead."""

import http.client
import urllib.parse

from admitted.kit import RIDGEWAY, Small
from cluster import until
from everyday.common import CONTROL, play


def case() -> tuple[bool, str]:
    with Small(streams=1) as c:
        c.take(1, 1)
        token = (c.dir / "c/secrets/tokens/reader").read_text().strip()
        frame = c.info["sites"][RIDGEWAY][0] + "/v1/runs/1/streams/s000/frames/0"
        until("the frame can be read", 30, lambda: c.http("GET", frame, token=token)[0] == 200)
        address = urllib.parse.urlsplit(frame)
        keeper = http.client.HTTPSConnection(address.netloc, context=c.tls)
        keeper.request("GET", address.path, headers={"Authorization": f"Bearer {token}"})
        ticket = keeper.getresponse().headers["Location"]
        c.must("revoke", "token:reader")
        status, _ = c.http("GET", frame, token=token) if CONTROL else c.http("GET", ticket, token=False)
        return status == 200, f"after the revocation, the reader got {status}"


play(case)
