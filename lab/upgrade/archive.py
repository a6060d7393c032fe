"""Stands in for both sites' archives, for make-fixture.sh and for the test: archive.py PORT CERTIFICATE

It serves the directory `archive` over WebDAV, and its Tape REST API says that every file is on disk and on tape.
"""

import json
import ssl
import sys
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlparse


def file_at(url: str) -> Path:
    return Path("archive" + urlparse(url).path)


class Archive(BaseHTTPRequestHandler):
    def answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Digest", f"adler32={zlib.adler32(body):08x}")
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def do_GET(self) -> None:
        if self.path.startswith("/.well-known/"):
            api = {"uri": f"https://{self.headers['Host']}/api", "version": "v1"}
            self.answer(200, json.dumps({"endpoints": [api]}).encode())
        elif file_at(self.path).is_file():
            self.answer(200, file_at(self.path).read_bytes())
        else:
            self.answer(404)

    def do_HEAD(self) -> None:
        self.do_GET()

    def do_POST(self) -> None:
        paths = json.loads(self.body())["paths"]
        self.answer(200, json.dumps([{"path": path, "locality": "DISK_AND_TAPE"} for path in paths]).encode())

    def do_MKCOL(self) -> None:
        file_at(self.path).mkdir(parents=True, exist_ok=True)
        self.answer(201)

    def do_PUT(self) -> None:
        file_at(self.path).write_bytes(self.body())
        self.answer(201)

    def do_MOVE(self) -> None:
        file_at(self.path).replace(file_at(self.headers["Destination"]))
        self.answer(201)


class Server(ThreadingHTTPServer):
    request_queue_size = 256


tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(sys.argv[2])
server = Server(("127.0.0.1", int(sys.argv[1])), Archive)
server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()
