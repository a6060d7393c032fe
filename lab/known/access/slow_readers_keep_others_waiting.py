"""Those who share a token share its part of each node's memory for readers. Here 90 of them download a frame of 50 MB slowly, which is well within the token's places and rates.
Another must still get a frame of 1 MB from that store within 20 s. With the argument `control`, only 40 are slow."""
from common import *


def play():
    with Site(shape=shape(stores=1).replace("rate: 8MB/s", "rate: 60MB/s")) as c:
        c.new(1)
        stream = next(iter(c.info["streams"]))
        c.send([0], [stream], size=50_000_000)
        c.send([1], [stream], size=1_000_000)
        path = lambda n: f"/streams/{stream}/frames/{n}?local=true"
        until("both frames are at Corbel", 60, lambda: all(c.ask("corbel", "GET", path(n))[0] == 200 for n in (0, 1)))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=c.tls))
        done, begun, slow = threading.Event(), [], 40 if "control" in sys.argv else 90

        def download():
            request = urllib.request.Request(f"{c.info['sites']['corbel'][0]}/v1/runs/1{path(0)}", headers={"Range": "bytes=0-"})
            request.add_unredirected_header("Authorization", "Bearer " + c.token("reader"))
            while not done.wait(0.5):
                with contextlib.suppress(OSError, http.client.HTTPException), opener.open(request, timeout=30) as answer:
                    begun.append(answer)
                    while not done.wait(0.5):
                        answer.read(50_000)

        for _ in range(slow):
            threading.Thread(target=download, daemon=True).start()
        until("the downloads begin", 60, lambda: len(begun) >= min(slow, 85))
        codes, end = [], time.monotonic() + 20
        while 200 not in codes and time.monotonic() < end:
            codes.append(c.ask("corbel", "GET", path(1), token=c.token("reader"))[0])
        other = c.ask("corbel", "GET", path(1), token=c.token("physicist"))[0]
        done.set()
        return verdict(200 not in codes, f"beside {len(begun)} slow downloads, a frame of 1 MB got {codes} with their token, and {other} with another")


main(play)
