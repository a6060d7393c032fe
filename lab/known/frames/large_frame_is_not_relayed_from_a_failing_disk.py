"""A buffer relays the frames that its disk cannot take. Here the disk hangs when half of a frame has arrived.
With the argument `control`, it hangs before the frame begins."""
from common import *

CONTROL = "control" in sys.argv


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        device = c.give_device(c.buffer_of("s000"))
        data, half = os.urandom(20_000_000), 10_000_000

        def body():
            for part, hang in ((data[:half], CONTROL), (data[half:], True)):
                if hang:
                    device.moving.clear()
                yield part
                time.sleep(2)
        request = urllib.request.Request(c.info["streams"]["s000"] + "/v1/runs/1/streams/s000/frames/0", body(), method="PUT",
                                         headers={"Authorization": "Bearer " + c.info["token"], "Content-Length": len(data)})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=c.tls))
        try:
            code = opener.open(request, timeout=60).status
        except urllib.error.HTTPError as refusal:
            code = refusal.code
        return code != 201, f"with both sites idle, the frame was answered {code}"


main(case)
