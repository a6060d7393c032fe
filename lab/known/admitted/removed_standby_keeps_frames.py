"""A drained buffer may be removed with no loss, and `send` exits 0 only for a frame that will be saved (O4, MAP6, SB4, C1).
A standby with no streams is called drained, and a file without it is applied. While the
ledger takes a second or two over that, `send` begins a slow
upload to the standby, which ends after the removal. If `send` exits 0, the frame must be
saved. With `control` the upload begins before the removal."""

import base64
import contextlib
import json
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from admitted.kit import RIDGEWAY, Small
from everyday.common import CONTROL, play, say
from promises.rig import soon


def slow_link(host, to):
    """Relays TCP to an address, at about 1 MB/s, and returns its own."""
    listener = socket.create_server((host, 0))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(20_000):
                sink.sendall(data)
                time.sleep(len(data) / 1e6)

    def accept():
        for _ in range(1000):
            near, far = listener.accept()[0], socket.create_connection(to.split(":"))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return "https://{}:{}".format(*listener.getsockname())


def case():
    with Small(streams=1) as c, ThreadPoolExecutor(2) as pool:
        spare, ledger = c.role("buffer")[1], c.role("ledger")
        c.begin_run(1)
        c.send([0])
        (c.dir / "frame").write_bytes(os.urandom(4_000_000))
        (c.dir / "standby.json").write_text(json.dumps({**c.info, "streams": {"s000": slow_link(c.host, spare["addr"])}}))
        c.config["nodes"].remove(spare["line"])
        c.write_config()
        c.must("cluster", "apply", c.dir / "c/cluster.yaml", "--dry-run")

        def begin_upload():
            sending = pool.submit(c.cli, "send", 1, "s000", c.dir / "frame", "--first", 1, "--connect", c.dir / "standby.json")
            time.sleep(0.5)
            return sending

        sending = CONTROL and begin_upload()
        request = json.dumps({"file": base64.b64encode((c.dir / "c/cluster.yaml").read_bytes()).decode(), "replaces": 1}).encode()
        applied = pool.submit(c.http, "POST", c.info["sites"][RIDGEWAY][0] + "/v1/cluster", request)
        time.sleep(0.9)  # the keeper has read the ledger, and waits for the buffer's next word
        c.signal(ledger, signal.SIGSTOP)
        time.sleep(1.4)
        sending = sending or begin_upload()
        c.signal(ledger, signal.SIGCONT)
        say(applied.result())
        status = sending.result().returncode
        c.send([2])
        c.end_run(3)
        saved = soon(25, lambda: ("s000", 1) in c.saved(RIDGEWAY))
        c.cli("gaps", 1, show=8)
        return (
            status == 0 and not saved,
            f"the file got {applied.result()[0]}, and `send` exited {status}; the frame is {'saved' if saved else c.states('s000').get(1)}",
        )


play(case)
