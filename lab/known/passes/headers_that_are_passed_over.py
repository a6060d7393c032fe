"""Two requests of plain HTTP that succeed without being honoured.

    digest   a PUT has its wrong adler32 in a second Digest line, and the buffer keeps the bytes
    ranges   two ranges overlap, and add up to more than the frame: the answer is 200 with the whole frame, and not a multipart
    control  the digests share one line, and the ranges add up to less
"""
import http.client

from common import *

CONTROL = "control" in sys.argv

with Small({"prompt": ["cat"]}, streams=1) as c:
    wrong = []
    if "ranges" not in sys.argv:
        link = http.client.HTTPSConnection(c.info["streams"]["s000"].removeprefix("https://"), context=c.tls, timeout=30)
        link.putrequest("PUT", "/v1/runs/1/streams/s000/frames/1")
        digests = ["md5=kAFQmDzST7DWlj99KOF/cg==", "adler32=024d0127"]  # both are of "abc"
        for name, value in [("Authorization", "Bearer " + c.info["token"]), ("Content-Length", 3), *(("Digest", d) for d in ([",".join(digests)] if CONTROL else digests))]:
            link.putheader(name, value)
        link.endheaders(b"abX")
        say("bytes that match neither digest get", status := link.getresponse().status)
        wrong += ["digest"] * (status != 400)
    if "digest" not in sys.argv:
        c.send([0], data=lambda *_: os.urandom(300_000))
        await_("the frame can be read", 60, lambda: c.ask("ridgeway", "GET", "/streams/s000/frames/0")[0] == 200)
        request = urllib.request.Request(c.info["sites"]["ridgeway"][0] + "/v1/runs/1/streams/s000/frames/0",
                                         headers={"Range": "bytes=0-199999," + ("100000-109999" if CONTROL else "100000-299999")})
        request.add_unredirected_header("Authorization", "Bearer " + c.info["token"])
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=c.tls)).open(request, timeout=30) as answer:
            say(request.get_header("Range"), "gets", answer.status, answer.headers["Content-Type"][:24], "with", len(answer.read()), "bytes")
            wrong += ["ranges"] * (answer.status != 206)
    verdict(wrong, f"passed over: {wrong}")
