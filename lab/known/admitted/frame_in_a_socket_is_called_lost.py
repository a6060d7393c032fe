"""Bug 1480. A frame that is on its way is not called lost.
The detector writes a frame's whole request, which waits unread in a socket while the later frames are taken and the run ends.
The socket is a relay's, since a buffer cannot be starved of just one connection. With `control` the relay reads at once."""

import http.client
import select
import socket
import threading

from admitted.kit import RIDGEWAY, Small
from cluster import until
from everyday.common import CONTROL, play
from promises.rig import soon


def relay(listener: socket.socket, address: str, reading: threading.Event) -> None:
    """Passes one connection on to `address`, while `reading` is set."""
    host, port = address.split(":")
    with listener.accept()[0] as near, socket.create_connection((host, int(port))) as far:
        while True:
            for source in select.select([near, far], [], [])[0]:
                reading.wait()
                if not (data := source.recv(65536)):
                    return
                (far if source is near else near).sendall(data)


def case() -> tuple[bool, str]:
    with Small() as c, socket.create_server((c.host, 0)) as listener:
        reading = threading.Event()
        reading.set()
        threading.Thread(target=relay, args=(listener, c.role("buffer")[0]["addr"], reading), daemon=True).start()
        detector = http.client.HTTPSConnection(*listener.getsockname(), context=c.tls, timeout=30)
        token = {"Authorization": "Bearer " + c.info["token"]}
        c.begin_run(1, "--streams", "s000")
        detector.request("PUT", "/v1/runs/1/streams/s000/frames/0", b"first", token)
        detector.getresponse().read()
        if not CONTROL:
            reading.clear()
        detector.request("PUT", "/v1/runs/1/streams/s000/frames/1", b"held up", token)
        c.send(range(2, 5), streams=["s000"])
        c.end_run(5)
        lost = soon(45, lambda: c.states("s000").get(1) == "lost")
        reading.set()
        until("the frame is saved", 60, lambda: ("s000", 1) in c.saved(RIDGEWAY))
        return lost, f"the frame was sent once, {'read' if lost else 'never read'} `lost`, and was then saved"


play(case)
