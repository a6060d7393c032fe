"""`send` exits 6 only for frames that are recorded as lost, and a sender tries again while no buffer answers (C1, SB5, SB19).
The buffer is behind a proxy that ends TLS with the buffer's key, and answers one bare 503, as
proxies do while their server restarts. `send` and Python's Sender must send
the frame again, as the C++ sender does. With `control` the proxy answers 502. It needs the Python package's dependencies."""

import http.client
import json
import ssl
import sys
import threading

from admitted.kit import RIDGEWAY, Small
from cluster import binary, need
from everyday.common import CONTROL, Quiet, Server, play, run
from promises.rig import soon

READOUT = """
import butterfly
with butterfly.Client().sender("s000") as sender:
    sender.send(1, 1, b"the only copy")
"""


def case():
    with Small(buffers=1, streams=1) as c:
        seen = set()

        class Proxy(Quiet):
            protocol_version = "HTTP/1.1"

            def do_PUT(self):
                body, name = self.rfile.read(int(self.headers["Content-Length"])), self.path.partition("?")[0]
                if self.command == "PUT" and name not in seen:
                    seen.add(name)
                    return self.answer(502 if CONTROL else 503, b"no server is available")
                buffer = http.client.HTTPSConnection(c.role("buffer")[0]["addr"], context=c.tls, timeout=30)
                buffer.request(self.command, self.path.replace("progress=true", "progress=false"), body, dict(self.headers))
                answer = buffer.getresponse()
                self.answer(answer.status, answer.read(), Butterfly_Checksum=answer.getheader("Butterfly-Checksum", ""))

            do_POST = do_PUT

        c.begin_run(1)
        server, context = Server((c.host, 0), Proxy), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(c.dir / "c/secrets/nodes/readout-buffer-0/node.pem")
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (c.dir / "proxy.json").write_text(json.dumps({**c.info, "streams": {"s000": "https://{}:{}".format(*server.server_address)}}))
        (c.dir / "frame").write_text("the only copy")
        env = {"BUTTERFLY_CONNECT": str(c.dir / "proxy.json"), "PYTHONPATH": "python/src"}
        send = run(binary(), "send", 1, "s000", c.dir / "frame", env=env)
        python = run(sys.executable, "-B", "-c", READOUT, env=env, show=1)
        need(len(seen) == 2, "a sender did not reach the proxy")
        soon(10, lambda: len(c.saved(RIDGEWAY)) == 2)
        saved, records = len(c.saved(RIDGEWAY)), c.get().get("lost")
        return (
            saved < 2,
            (
                f"{saved} of 2 frames are saved, and the run has {records} loss records; "
                f"`send` exited {send.returncode} and Python {python.returncode}: {send.last}"
            ),
        )


play(case)
