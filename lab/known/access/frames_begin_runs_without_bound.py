"""The detector's token must not be able to grow the nodes' memory without bound (bug 404). It sends one small frame
under each of more run numbers than keepers record, and the catalog of the last is asked for. `control` sends three."""

import http.client
import urllib.parse

from admitted.kit import RIDGEWAY, Small
from everyday.common import CONTROL, play
from promises.rig import soon

RECORDED = 4096


def case() -> tuple[bool, str]:
    with Small(streams=1) as c:
        token = (c.dir / "c/secrets/tokens/detector").read_text().strip()
        buffer = http.client.HTTPSConnection(urllib.parse.urlsplit(c.info["streams"]["s000"]).netloc, context=c.tls)
        taken, c.run = 0, 3 if CONTROL else RECORDED + 500
        for run in range(1, c.run + 1):
            buffer.request("PUT", f"/v1/runs/{run}/streams/s000/frames/0", b"x", {"Authorization": f"Bearer {token}"})
            with buffer.getresponse() as answer:
                answer.read()
                taken += answer.status == 201
        listed = bool(soon(60, lambda: c.catalog(RIDGEWAY)))
        return taken > RECORDED and listed, f"{taken} runs that nobody opened were begun; the last is listed: {listed}"


play(case)
