"""A detector opens a connection to its buffer ahead of its first frame. Meanwhile a stranger opens
5,000 from eight other addresses, or with the argument `same` from the detector's.
The frame must be taken on that connection, though its machine has sent none before. With the
argument `control`, the flood comes from one other address."""

import contextlib
import http.client
import os
import resource
import socket
import sys
import time
import urllib.parse

from access.common import Site, main, shape, verdict


def play():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sources = ["127.0.0.1"] if "same" in sys.argv else [f"127.0.0.{2 + i}" for i in range(1 if "control" in sys.argv else 8)]
    with Site(shape=shape().replace("rate: 8MB/s", "rate: 60MB/s")) as c:
        c.new(1)
        stream, url = next(iter(c.info["streams"].items()))
        address = urllib.parse.urlparse(url)

        def opened():
            link = http.client.HTTPSConnection(address.netloc, context=c.tls, timeout=60)
            link.connect()
            return link

        def put(link, n, size):
            with contextlib.suppress(OSError, http.client.HTTPException):
                link.request(
                    "PUT",
                    f"/v1/runs/1/streams/{stream}/frames/{n}?wait=30s",
                    os.urandom(size),
                    {"Authorization": "Bearer " + c.token("detector")},
                )
                answer = link.getresponse()
                answer.read()
                return answer.status

        unused = opened()
        flood = [socket.create_connection((address.hostname, address.port), 20, (sources[i % len(sources)], 0)) for i in range(5000)]
        time.sleep(3)
        pooled, new = put(unused, 0, 1000), put(opened(), 1, 1000)
        return verdict(
            {pooled, new} != {201},
            (
                f"after {len(flood)} connections from {len(sources)} addresses, frames got "
                f"{pooled} on an unused connection and {new} on a new one"
            ),
        )


main(play)
