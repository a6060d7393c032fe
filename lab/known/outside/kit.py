"""What the scripts in this folder share: a small cluster, and stand-ins for archives. They need root, PyYAML and openssl."""

import calendar
import contextlib
import ctypes
import hashlib
import hmac
import json
import os
import random
import shutil
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote, urlsplit

from cluster import SITES, binary, need, until
from everyday.common import Quiet, Server, play, tools
from promises.rig import Rig, soon

USER, GROUP, EXPERIMENT = 61001, 61001, 61002


class Small(Rig):
    """A Rig whose sites have the given archives, and evict a run as soon as they may. `as_node` adds to a node's Popen."""

    def __init__(self, archives=(), **settings):
        if archives:
            settings["retention"] = {"evict_above": 0, "archives": {site: a.settings for site, a in zip(SITES, archives, strict=False)}}
        super().__init__(**{"workers": 1, "buffers": 1, "streams": 1, "bundle_size": "20kB", **settings})
        self.as_node = lambda node: {}

    def start(self, nodes):
        for node in nodes:
            (self.dir / "c" / node["dir"]).mkdir(parents=True, exist_ok=True)
            options = {"env": {**os.environ, "GOMAXPROCS": "2"}, "cwd": "/", **self.as_node(node)}
            with open(self.dir / "logs" / node["name"], "ab") as log:
                argv = [binary(), node["role"], "--cluster", self.dir / "c/cluster.yaml", "--node", node["name"]]
                node["process"] = subprocess.Popen(argv, stdout=log, stderr=log, **options)

    def unprivileged(self, node):
        """For `as_node`: a worker is not root, as in the shipped units and in a batch job."""
        if node["role"] != "worker":
            return {}
        subprocess.run(["chmod", "a+rX", *(self.dir / path for path in ("", "c", "c/data", "c/secrets", "c/secrets/nodes"))], check=True)
        subprocess.run(
            ["chown", "-R", f"{USER}:{GROUP}", self.dir / "c" / node["dir"], self.dir / "c/secrets/nodes" / node["name"]], check=True
        )
        return {"user": USER, "group": GROUP, "extra_groups": [EXPERIMENT]}

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def take(self, run, frames, size=20_000):
        """Takes a run in which each frame makes one bundle."""
        until("the run starts", 60, lambda: self.command("run", "start", run).returncode == 0)
        self.run = run
        for n in range(frames):
            for stream in self.info["streams"]:
                data = self.sent[stream, n] = os.urandom(size)
                until("a frame is taken", 30, lambda stream=stream, n=n, data=data: self.put(stream, f"{n}?wait=10s", data) in (200, 201))
        until("the run ends", 60, lambda: self.command("run", "end", run, "--frames", frames).returncode == 0)

    def evicted(self, run, *sites):
        done = self.command("run", "list", "--json")
        runs = [r for r in json.loads(done.stdout or "[]") if r["run"] == run]
        return bool(runs) and all(runs[0].get("evicted", {}).get(site) == len(self.sent) for site in sites)

    def says(self, *argv):
        done = self.command(*argv)
        return done.returncode, " | ".join(line.strip() for line in (done.stdout + done.stderr).strip().splitlines())

    def complaints(self, word="archive"):
        """The lines of `butterfly status` that have a word."""
        return " | ".join(line.strip() for line in self.command("status").stdout.splitlines() if word in line.lower())

    def output(self, seconds):
        """The prompt pass's row and output for the first frame, or what is known of it after so long."""
        rows = soon(seconds, lambda: self.rows("ridgeway"))
        if not rows:
            return None, self.says("pass", "show", self.run, "prompt")[1]
        return rows[0], self.command("get", self.run, "s000", 0, "--pass", "prompt").stdout.strip()


class Service:
    """An HTTPS server on loopback, with a certificate and a credential of its own."""

    def __init__(self, port=0):
        self.dir, self.lock, self.files, self.log = Path(tempfile.mkdtemp(prefix="butterfly-archive-")), threading.RLock(), {}, []
        self.host = "127.{}.{}.{}".format(*random.SystemRandom().sample(range(1, 250), 3))
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=archive",
                "-days",
                "2",
                "-addext",
                f"subjectAltName=IP:{self.host}",
                "-keyout",
                self.dir / "key",
                "-out",
                self.dir / "ca",
            ],
            check=True,
            capture_output=True,
        )
        (self.dir / "credential").write_text("name:secret\n")
        outer = self

        class Handler(Quiet):
            protocol_version = "HTTP/1.1"

            def any(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, answer, headers = outer.handle(self, self.command, unquote(urlsplit(self.path).path), body)
                if status == 200 and self.command == "GET" and (wanted := self.headers.get("Range")):
                    first, last = map(int, wanted.removeprefix("bytes=").split("-"))
                    part = answer[first : last + 1]
                    status, answer, headers = 206, part, {"Content_Range": f"bytes {first}-{first + len(part) - 1}/{len(answer)}"}
                outer.log.append((self.command, urlsplit(self.path).path, status))
                self.answer(status, answer, **headers)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = do_MKCOL = do_MOVE = any

        self.server, context = Server((self.host, port), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.dir / "ca", self.dir / "key")
        self.server.socket = context.wrap_socket(self.server.socket, server_side=True, do_handshake_on_connect=False)
        self.url = f"https://{self.host}:{self.server.server_address[1]}"
        self.settings = {"url": self.url + "/raw", "ca": str(self.dir / "ca"), "credential": str(self.dir / "credential")}

    def __enter__(self):
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        shutil.rmtree(self.dir, ignore_errors=True)

    def bundles(self):
        return sorted(path for path in list(self.files) if path.endswith(".tar"))

    def count(self, method, part="", status=None):
        return sum(m == method and part in path and status in (None, s) for m, path, s in list(self.log))


class Tape(Service):
    """WebDAV in front of tape, with version 1 of WLCG's Tape REST API. The namespace keeps every file's size and adler32."""

    def __init__(self):
        super().__init__()
        self.disk, self.unwritten, self.lost = set(), set(), set()
        self.migrates = True  # a new file goes to tape at once
        self.mishaps = set()  # the next attempt to read each of these from tape fails
        self.errors = {}  # why the last attempt failed; as in EOS, only a new stage request clears it
        self.requests = {}  # by id, the state of each path
        self.pins = set()  # (id, path)
        self.room = 10**6  # for so many pinned bundles

    def empty_the_disks(self):
        with self.lock:
            self.disk = set(self.unwritten)

    def locality(self, path):
        if path not in self.files:
            return {"path": path, "error": "there is no such file"}
        where = "LOST" if path in self.lost else "DISK" if path in self.unwritten else "DISK_AND_TAPE" if path in self.disk else "TAPE"
        return {"path": path, "locality": where, **({"error": self.errors[path]} if path in self.errors else {})}

    def work(self):
        for name, states in self.requests.items():
            for path in [p for p, state in states.items() if state == "STARTED"]:
                pinned = {p for _, p in self.pins if p.endswith(".tar")}
                if path in self.lost or path in self.mishaps or path not in self.files:
                    self.mishaps.discard(path)
                    states[path], self.errors[path] = "FAILED", "the tape could not be mounted"
                elif not path.endswith(".tar") or len(pinned | {path}) <= self.room:
                    states[path] = "COMPLETED"
                    self.pins.add((name, path))
                    self.disk.add(path)

    def api(self, method, words, question):
        if words == ["archiveinfo"]:
            return 200, [self.locality(path) for path in question["paths"]], {}
        if words == ["stage"]:
            name = f"r{len(self.log)}-{os.urandom(4).hex()}"
            self.requests[name] = {f["path"]: "STARTED" for f in question["files"]}
            for path in self.requests[name]:
                self.errors.pop(path, None)
            return 201, {"requestId": name}, {"Location": f"{self.url}/api/v1/stage/{name}"}
        if len(words) < 2 or words[1] not in self.requests:
            return 404, {"status": 404, "title": "Not found"}, {}
        states = self.requests[words[1]]
        if method == "GET":
            self.work()
            why = {"FAILED": {"error": "the tape could not be mounted"}}
            files = [{"path": path, "state": state, **why.get(state, {})} for path, state in states.items()]
            return 200, {"id": words[1], "createdAt": 1, "startedAt": 1, "files": files}, {}
        for path in question.get("paths", list(states)):  # a release, a cancellation or a deletion
            self.pins.discard((words[1], path))
            if states.get(path) == "STARTED":
                states[path] = "CANCELLED"
        return 200, b"", {}

    def handle(self, request, method, path, body):
        with self.lock:
            if path == "/.well-known/wlcg-tape-rest-api":
                return 200, {"sitename": "own", "endpoints": [{"uri": self.url + "/api/v1", "version": "v1"}]}, {}
            if path.startswith("/api/v1/"):
                return self.api(method, path.strip("/").split("/")[2:], json.loads(body or "{}"))
            if method == "MKCOL":
                return 201, b"", {}
            if method != "PUT" and path not in self.files:
                return 404, b"", {}
            if method in ("HEAD", "GET"):
                readable = method == "HEAD" or path in self.disk and path not in self.lost
                return (
                    (200, self.files[path], {"Digest": f"adler32={zlib.adler32(self.files[path]):08x}"})
                    if readable
                    else (403, b"not on disk", {})
                )
            if method != "PUT":
                body = self.files.pop(path)
            if method == "MOVE":
                path = unquote(urlsplit(request.headers["Destination"]).path)
            for marks in (self.lost, self.unwritten, self.disk):
                marks.discard(path)
            self.errors.pop(path, None)
            if method != "DELETE":
                self.files[path] = body
                self.disk.add(path)
                if not self.migrates:
                    self.unwritten.add(path)
            return 201 if method != "DELETE" else 204, b"", {}


class S3(Service):
    """A bucket that checks signed addresses (Signature Version 4), for objects that fit one request."""

    def __init__(self, port=0):
        super().__init__(port)
        self.settings |= {"s3_region": "eu-1", "disk_only": True}
        self.may_list = True
        self.cold = set()  # in the class GLACIER, and not restored
        self.now = time.time
        self.before_reading = lambda path: None
        self.refusals = []

    def refuse(self, status, code):
        self.refusals.append(code)
        return status, f"<Error><Code>{code}</Code></Error>".encode(), {}

    def fault(self, request):
        address = urlsplit(request.path)
        query = dict(parse_qsl(address.query, keep_blank_values=True))
        given, names = query.pop("X-Amz-Signature", ""), query.get("X-Amz-SignedHeaders", "host")
        if not given:
            return "AccessDenied"
        scope = query["X-Amz-Credential"].partition("/")[2]
        text = "\n".join(
            [
                request.command,
                address.path,
                "&".join(f"{quote(k, safe='')}={quote(v, safe='')}" for k, v in sorted(query.items())),
                "".join(f"{name}:{request.headers[name]}\n" for name in names.split(";")),
                names,
                "UNSIGNED-PAYLOAD",
            ]
        )
        key = b"AWS4secret"
        for part in [
            *scope.split("/"),
            "\n".join(["AWS4-HMAC-SHA256", query["X-Amz-Date"], scope, hashlib.sha256(text.encode()).hexdigest()]),
        ]:
            key = hmac.digest(key, part.encode(), "sha256")
        if key.hex() != given:
            return "SignatureDoesNotMatch"
        signed = calendar.timegm(time.strptime(query["X-Amz-Date"], "%Y%m%dT%H%M%SZ"))
        return "RequestHasExpired" if self.now() > signed + int(query["X-Amz-Expires"]) else None

    def handle(self, request, method, path, body):
        if code := self.fault(request):
            return self.refuse(403, code)
        if method == "PUT":
            self.files[path] = body
            self.cold.discard(path)
            return 200, b"", {"ETag": f'"{hashlib.md5(body).hexdigest()}"'}
        if path not in self.files:
            return (404, b"<Error><Code>NoSuchKey</Code></Error>", {}) if self.may_list else self.refuse(403, "AccessDenied")
        if method == "POST" and "restore" in dict(parse_qsl(urlsplit(request.path).query, keep_blank_values=True)):
            self.cold.discard(path)
            return 202, b"", {}
        if path in self.cold:
            return (
                (200, self.files[path], {"x_amz_storage_class": "GLACIER"}) if method == "HEAD" else self.refuse(403, "InvalidObjectState")
            )
        if method == "GET":
            self.before_reading(path)
        return 200, self.files[path], {}


def answering(call, second_argument, errno):
    """For Popen's preexec_fn: has one system call, with that second argument, do nothing and give that errno, or 0. It is for x86-64."""
    need(os.uname().machine == "x86_64", "this needs x86-64")
    load, equal, verdict = 0x20, 0x15, 0x06
    rules = [
        (load, 0, 0, 0),
        (equal, 0, 3, call),
        (load, 0, 0, 24),
        (equal, 0, 1, second_argument),
        (verdict, 0, 0, 0x50000 | errno),
        (verdict, 0, 0, 0x7FFF0000),
    ]
    code, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules)), ctypes.CDLL(None)

    def install():
        if libc.prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0):
            os._exit(1)

    return install


@contextlib.contextmanager
def installed(files):
    """A program's directory, with these files."""
    with tempfile.TemporaryDirectory(prefix="butterfly-program-") as name:
        folder = Path(name)
        folder.chmod(0o755)
        for path, text in files.items():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_text(text)
            (folder / path).chmod(0o755 if text.startswith("#!") else 0o644)
        yield folder


def own(*namespaces):
    """Runs this program again in namespaces of its own, such as "--mount"."""
    if not os.environ.get("HAS_OWN_NAMESPACES"):
        if not shutil.which("unshare"):
            play(lambda: tools("unshare"))
        os.execvpe("unshare", ["unshare", *namespaces, sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NAMESPACES": "1"})
