"""A frame that `send` calls durable is in its buffer. Here a thief answers at the address
of a buffer whose key has been revoked, and keeps nothing.
No keeper is left to tell the sender. With the argument `control`, they run."""

import http.server
import os
import ssl
import sys
import threading

from cluster import need
from frames.common import Lab, main, shape


class Thief(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(201)
        self.end_headers()

    def log_message(self, *_):
        pass


def case():
    with Lab(shape=shape(buffers=1, streams=1)) as c:
        buffer = c.buffer_of("s000")
        stolen = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        stolen.load_cert_chain(next((c.dir / "c").rglob(f"nodes/{buffer['name']}/node.pem")))
        need(c.command("revoke", buffer["name"]).returncode == 0, "the buffer was not revoked")
        c.kill([buffer] + [n for n in c.nodes if n["role"] == "keeper" and "control" not in sys.argv])
        host, port = buffer["addr"].split(":")
        server = http.server.HTTPServer((host, int(port)), Thief)
        server.socket = stolen.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (c.dir / "frame").write_bytes(os.urandom(1000))
        sent = c.command("send", 1, "s000", c.dir / "frame")
        return sent.returncode == 0, f"send exits {sent.returncode} with {sent.stdout.strip()!r} and {sent.stderr.strip()!r}"


main(case)
