"""What the scripts of this folder share: a cluster that is changed by `cluster apply`, a WebDAV archive, and the exit codes."""

import contextlib
import hashlib
import http.server
import io
import json
import shutil
import signal
import ssl
import subprocess
import sys
import tarfile
import threading
import time
import traceback
import urllib.parse
import zlib
from pathlib import Path

from cluster import SITES
from promises.rig import Rig

CONTROL, BEGAN = "control" in sys.argv, time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def lines(text):
    return [json.loads(line) for line in text.splitlines() if line.strip()]


def play(case):
    """`case` returns whether the bug was seen, and a line that says what was."""
    try:
        bug, line = case()
    except BaseException as failure:
        if not isinstance(failure, SystemExit):
            traceback.print_exc()
        print("the set-up did not come about:", repr(failure))
        sys.exit(2)
    print(("BUG: " if bug else "ok: ") + line)
    sys.exit(int(bug))


class Farm(Rig):
    def roles(self, *roles):
        return [node for node in self.nodes if node["role"] in roles]

    def named(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def data(self, node):
        return self.dir / "c" / node["dir"]

    def ask_json(self, *argv):
        return lines(self.command(*argv, "--json").stdout)

    def apply(self, *flags):
        self.write_config()
        return self.command("cluster", "apply", self.dir / "c/cluster.yaml", "--yes", *flags)

    def up_to_date(self):
        return all("Both sites are up to date" in self.command("status", "--site", site).stdout for site in SITES)

    def split(self, *sides):
        """Drops all that passes between two locations, which both still reach the third. `cut(None)` ends that."""
        self.sever([sides])

    def copy_disk(self, node):
        """Copies a node's directory as a power cut would leave it."""
        old = self.dir / "old" / node["name"]
        shutil.rmtree(old, ignore_errors=True)
        old.parent.mkdir(exist_ok=True)
        self.signal([node], signal.SIGSTOP)
        try:
            time.sleep(0.05)
            subprocess.run(["cp", "-a", "--sparse=always", self.data(node), old], check=True)
        finally:
            self.signal([node], signal.SIGCONT)

    def put_old_disk_back(self, node):
        self.wipe([node])
        (self.dir / "old" / node["name"]).rename(self.data(node))


class Archive:
    """A WebDAV server on loopback, which keeps its files in a folder. `on_bundle` hears of each bundle, with its members' SHA-256."""

    def __init__(self, folder, on_bundle=lambda path, members: None):
        self.folder, self.down, self.sums, outer = Path(folder), False, {}, self
        self.folder.mkdir(parents=True)
        key, self.ca = self.folder / "key.pem", str(self.folder / "ca.pem")
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:prime256v1",
                "-nodes",
                "-subj",
                "/CN=archive",
                "-days",
                "60",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-keyout",
                key,
                "-out",
                self.ca,
            ],
            check=True,
            capture_output=True,
        )

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def body(self):
                if "chunked" not in self.headers.get("Transfer-Encoding", ""):
                    size = int(self.headers.get("Content-Length", 0))
                    if len(data := self.rfile.read(size)) < size:
                        raise OSError("the upload was cut short")
                    return data
                parts = []
                while size := int(self.rfile.readline().split(b";")[0], 16):
                    parts.append(self.rfile.read(size))
                    self.rfile.readline()
                self.rfile.readline()
                return b"".join(parts)

            def reply(self, status, data=b"", **headers):
                self.send_response(status)
                for name, value in {"Content-Length": len(data), **headers}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(data)

            def serve(self):
                path, data = urllib.parse.urlsplit(self.path).path, self.body()
                if outer.down:
                    return self.reply(503)
                if self.command == "MKCOL":
                    return self.reply(201)
                if self.command == "PUT":
                    return self.reply(201, outer.keep(path, data) or b"")
                if (data := outer.read(path)) is None:
                    return self.reply(404)
                if self.command in ("MOVE", "DELETE"):
                    if self.command == "MOVE":
                        outer.keep(urllib.parse.urlsplit(self.headers["Destination"]).path, data)
                    outer.file(path).unlink(missing_ok=True)
                    return self.reply(201)
                headers = {"Digest": f"adler32={zlib.adler32(data):08x}"}
                if asked := self.headers.get("Range"):
                    first, last = asked.removeprefix("bytes=").split("-")
                    first, last = int(first), min(int(last or len(data)), len(data) - 1)
                    return self.reply(206, data[first : last + 1], **headers, **{"Content-Range": f"bytes {first}-{last}/{len(data)}"})
                self.reply(200, data, **headers)

            do_GET = do_HEAD = do_PUT = do_MKCOL = do_MOVE = do_DELETE = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass

        self.on_bundle, server, context = on_bundle, Server(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.ca, key)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.keys = {"url": f"https://127.0.0.1:{server.server_address[1]}/raw", "ca": self.ca, "disk_only": True}

    def file(self, path):
        return self.folder / ("file" + path.replace("/", "+"))

    def read(self, path):
        with contextlib.suppress(FileNotFoundError):
            return self.file(path).read_bytes()

    def keep(self, path, data):
        new = self.folder / f"new-{threading.get_ident()}"
        new.write_bytes(data)
        if path.endswith(".tar"):
            self.on_bundle(
                path, {name: hashlib.sha256(content).hexdigest() for name, content in unpack(data).items() if "index." not in name}
            )
        new.rename(self.file(path))

    def empty(self):
        for path in self.folder.glob("file*"):
            path.unlink(missing_ok=True)


def unpack(data):
    with tarfile.open(fileobj=io.BytesIO(data)) as tar:
        return {member.name: tar.extractfile(member).read() for member in tar if member.isfile()}
