"""A buffer's size bounds what it holds. Here no store is up, and a buffer of 10 MB is sent 40,000 frames of one byte."""
from common import *
import concurrent.futures
import http.client

FRAMES, SENDERS, CAPACITY = 40_000, 16, 10e6


def memory(node):
    return 1024 * int(Path(f"/proc/{node['pid']}/status").read_text().split("VmRSS:")[1].split()[0])


def case():
    with Lab(shape=shape(buffers=1, streams=1).replace("buffer: 60s", "buffer: 10s")) as c:
        buffer = c.buffer_of("s000")

        def send(first):
            connection, taken = http.client.HTTPSConnection(buffer["addr"], context=c.tls), 0
            for n in range(first, FRAMES, SENDERS):
                connection.request("PUT", f"/v1/runs/1/streams/s000/frames/{n}?wait=0s", b"x", {"Authorization": "Bearer " + c.info["token"]})
                answer = connection.getresponse()
                answer.read()
                taken += answer.status == 201
            return taken

        c.kill(c.pick("ridgeway", "store") + c.pick("corbel", "store"))
        before = memory(buffer)
        with concurrent.futures.ThreadPoolExecutor(SENDERS) as senders:
            taken = sum(senders.map(send, range(SENDERS)))
        grown = memory(buffer) - before
        return taken == FRAMES and grown > 3 * CAPACITY, f"a buffer of 10 MB took {taken} frames of one byte, and its memory grew by {grown / 1e6:.0f} MB"


main(case)
