"""Small additions to cluster.py, for the scripts in this folder. Run them from the root of a checkout.
They need PyYAML and openssl. Each names any other tool that it needs, and exits 2 without it."""

import base64
import contextlib
import http.server
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

from cluster import PROGRAM, SHAPE, Cluster, binary, need, until

T0 = time.monotonic()
LEAN = SHAPE.replace("workers: 4", "workers: 2").replace("stores: 3", "stores: 2")
CONTROL = "control" in sys.argv


def say(*words):
    print(f"[{time.monotonic() - T0:5.1f}]", *words, flush=True)


def play(case):
    """`case` returns (the fault was seen, one line). A set-up that fails exits 2."""
    try:
        bug, line = case()
    except (SystemExit, Exception) as failure:
        if not isinstance(failure, SystemExit):
            traceback.print_exc()
        print("SET-UP FAILED:", failure)
        sys.exit(2)
    print(("BUG: " if bug else "ok: ") + line)
    sys.exit(1 if bug else 0)


def tools(*names):
    for name in names:
        need(shutil.which(name), f"{name} is not installed")


def package():
    """The checkout's Python package. Its dependencies (python/pyproject.toml) must be installed."""
    sys.path.insert(0, "python/src")
    import butterfly
    import butterfly.filesystem
    import fsspec

    fsspec.register_implementation("butterfly", butterfly.filesystem.ButterflyFileSystem, clobber=True)
    return butterfly


def run(*argv, show=2, timeout=180, env=None, **options):
    r = subprocess.run(
        list(map(str, argv)),
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        env={**os.environ, **(env or {})},
        **options,
    )
    r.said = (r.stdout + r.stderr).strip()
    r.last = r.said.rpartition("\n")[2][:260]
    if show:
        say(
            f"$ {Path(argv[0]).name} {' '.join(map(str, argv[1:4]))[:70]} -> exit {r.returncode}"
            + "".join("\n          " + t[:260] for t in r.said.splitlines()[-show:])
        )
    return r


def replace(path, text):
    """Renews a file as token agents do, by renaming."""
    Path(f"{path}.new").write_text(text)
    os.replace(f"{path}.new", path)


class Quiet(http.server.BaseHTTPRequestHandler):
    def answer(self, status, body=b"", **headers):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        for name, value in {"Content_Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        if self.command != "HEAD":
            with contextlib.suppress(OSError):
                self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        pass


class C(Cluster):
    def __init__(self, program=PROGRAM, shape=LEAN, opened=False):
        super().__init__(program, shape, opened)

    def signal(self, nodes, number):  # only processes that still belong to this cluster
        def ours(n):
            with contextlib.suppress(OSError):
                return str(self.dir) in Path("/proc", str(n["pid"]), "cmdline").read_text()

        super().signal([n for n in nodes if ours(n)], number)

    @property
    def connect(self):
        return str(self.dir / "c/cluster.json")

    @property
    def keeper(self):
        return self.info["sites"]["ridgeway"][0]

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def token(self, name):
        return (self.dir / "c/secrets/tokens" / name).read_text().strip()

    def cli(self, line, show=2, timeout=180, **env):
        return run(binary(), *line.split(), show=show, timeout=timeout, cwd=self.dir, env={"BUTTERFLY_CONNECT": self.connect, **env})

    def must(self, line, seconds=90):
        began, tries = time.monotonic(), []
        until(f"`{line}` succeeds", seconds, lambda: tries.append(self.cli(line, show=0)) or tries[-1].returncode == 0)
        if time.monotonic() - began > 20:
            say(f"`{line}` took {time.monotonic() - began:.0f} s and {len(tries)} tries; the first said: {tries[0].last}")

    def frames(self, number, frames, streams=None, data=lambda stream, n: os.urandom(2000)):
        self.run = number
        for n in frames:
            for stream in streams or self.info["streams"]:
                body = data(stream, n)
                until(
                    f"{stream}/{n} is taken",
                    60,
                    lambda stream=stream, n=n, body=body: self.put(stream, f"{n}?wait=20s", body) in (200, 201),
                )
                self.sent[number, stream, n] = body

    def take(self, number, length, **options):
        """Takes a whole run, and waits until it is processed and at both sites."""
        self.must(f"run start {number}")
        self.frames(number, range(length), **options)
        self.must(f"run end {number} --frames {length}")
        self.must(f"wait {number} --timeout 120s", 240)
        self.must(f"gaps {number}")

    def bundles(self, number):
        """A run's bundles, by their paths in an archive."""
        self.must(f"bundles {number}")
        found = {}
        for b in json.loads(self.cli(f"bundles {number} --json", show=0).stdout):
            code, found[b["archive_path"]] = self.http("GET", f"{self.keeper}/v1/{b['path']}")
            need(code == 200, f"{b['path']} was answered {code}")
        return found

    def edit(self, **keys):
        import yaml

        path = self.dir / "c/cluster.yaml"
        path.write_text(yaml.safe_dump({**yaml.safe_load(path.read_text()), **keys}))

    def restart(self, nodes, ready=True, **options):
        self.signal(nodes, signal.SIGKILL)
        time.sleep(1)
        for node in nodes:
            self.restarted.append(subprocess.Popen(node["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options))
            node["pid"] = self.restarted[-1].pid
        for node in nodes:
            if ready and node.get("addr"):
                until(f"{node['name']} is ready", 90, lambda node=node: self.http("GET", f"https://{node['addr']}/readyz")[0] == 200)

    def grid(self):
        """The environment that docs/grid-tools.md asks for."""
        folder = self.dir / "certificates"
        folder.mkdir(exist_ok=True)
        shutil.copy(self.info["ca"], folder)
        subprocess.run(["openssl", "rehash", folder], check=True)
        # Debian's gfal scripts take the first Python on the PATH, which must be Debian's own.
        return {"X509_CERT_DIR": str(folder), "BEARER_TOKEN": self.token("reader"), "PATH": os.defpath + os.pathsep + os.environ["PATH"]}

    def serve(self, handler, tls=True):
        """Serves on loopback, and returns the address. Its certificate is in self.own_ca."""
        key, self.own_ca = self.dir / "own.key", str(self.dir / "own.pem")
        if not key.exists():
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "rsa:2048",
                    "-nodes",
                    "-subj",
                    "/CN=own",
                    "-days",
                    "2",
                    "-addext",
                    "subjectAltName=IP:127.0.0.1,DNS:localhost",
                    "-keyout",
                    key,
                    "-out",
                    self.own_ca,
                ],
                check=True,
                capture_output=True,
            )
        server = Server(("127.0.0.1", 0), handler)
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(self.own_ca, key)
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http{'s' * tls}://127.0.0.1:{server.server_address[1]}"


class Issuer:
    """An OIDC issuer on loopback, which the cluster's keepers and buffers are made to trust."""

    def __init__(self, c):
        self.key, self.down, outer = c.dir / "own.key", False, self

        class Handler(Quiet):
            def do_GET(self):
                if outer.down:
                    return self.answer(503)
                if self.path == "/keys":
                    return self.answer(200, {"keys": [{"kty": "RSA", "kid": "1", "alg": "RS256", "e": "AQAB", "n": outer.text(modulus)}]})
                self.answer(200, {"issuer": outer.url, "jwks_uri": outer.url + "/keys"})

        self.url = c.serve(Handler)
        modulus = bytes.fromhex(
            subprocess.check_output(["openssl", "rsa", "-in", self.key, "-noout", "-modulus"], text=True).strip().partition("=")[2]
        )
        c.edit(oidc={"issuer": self.url, "audience": "butterfly", "ca": c.own_ca})
        c.restart(c.role("keeper") + c.role("buffer"))

    @staticmethod
    def text(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    def token(self, scope, life=3600, **claims):
        now = int(time.time())
        claims = {
            "iss": self.url,
            "aud": "butterfly",
            "sub": "someone",
            "iat": now,
            "exp": now + life,
            "jti": os.urandom(8).hex(),
            "wlcg.ver": "1.0",
            "scope": scope,
            **claims,
        }
        signed = ".".join(
            self.text(json.dumps(part).encode())
            for part in ({"alg": "RS256", "kid": "1"}, {k: v for k, v in claims.items() if v is not None})
        )
        return signed + "." + self.text(subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", self.key], input=signed.encode()))


def archive(files):
    """The handler of a WebDAV archive below /raw, with a Tape REST API, that has these files on disk and on tape."""

    class Archive(Quiet):
        def do_HEAD(self):
            data = files.get(self.path.partition("?")[0].removeprefix("/raw/"))
            self.answer(404) if data is None else self.answer(200, data, Digest=f"adler32={zlib.adler32(data):08x}")

        def read(self):
            Archive.do_HEAD(self)

        def do_GET(self):
            if not self.path.startswith("/.well-known/"):
                return self.read()
            self.answer(200, {"sitename": "own", "endpoints": [{"uri": f"https://{self.headers['Host']}/api/v1", "version": "v1"}]})

        def do_POST(self):
            paths = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["paths"]
            self.answer(200, [{"path": path, "locality": "DISK_AND_TAPE"} for path in paths])

    return Archive


def readout(folder):
    """Builds the C++ example of the checkout. It needs what docs/readout.md lists."""
    tools("g++")
    built = run(
        "g++",
        "-std=c++17",
        "-Icpp/include",
        "cpp/src/sender.cpp",
        "cpp/examples/readout.cpp",
        "-lcurl",
        "-lxxhash",
        "-pthread",
        "-o",
        folder / "readout",
        show=0,
    )
    need(built.returncode == 0, "the C++ example does not build: " + built.last)
    return folder / "readout"


GRACEFUL = ["sh", "-c", "trap 'echo partial; exit 0' TERM; (trap '' TERM; exec sleep 4) >&- 2>&- & wait; echo whole"]


def children(pid):
    found = []
    for path in Path("/proc", str(pid), "task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, path.read_text().split())
    return found


def descendants(pid):
    """The deepest come first, as Slurm's proctrack/linuxproc signals them."""
    return [found for child in children(pid) for found in (*descendants(child), child)]


def preempt(c, number, delay):
    """Takes a run with GRACEFUL, and sends SIGTERM to each busy worker `delay` after its
    program, or else just before. Returns the outputs."""

    def busy():
        return [w for w in c.role("worker") if any(map(children, children(w["pid"])))]

    c.must(f"run start {number}")
    c.frames(number, [0])
    until("a worker is busy", 60, busy)
    time.sleep(0.5)
    workers = busy()
    need(workers, "the tasks ended too soon")
    for worker in workers:
        programs = descendants(worker["pid"])
        if delay is None:
            os.kill(worker["pid"], signal.SIGTERM)
        for pid in programs:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        if delay is not None:
            delay and time.sleep(delay)
            os.kill(worker["pid"], signal.SIGTERM)
    time.sleep(1)
    c.restart(workers)
    c.must(f"run end {number} --frames 1")
    c.must(f"wait {number} --timeout 60s")
    return [c.cli(f"get {number} {stream} 0 --pass prompt", show=0).stdout.strip() for stream in c.info["streams"]]


def move_to_ipv6(c):
    """Starts a cluster afresh, with every node on IPv6's loopback."""
    import re

    c.signal(c.nodes, signal.SIGKILL)
    time.sleep(1)
    folder = c.dir / "c"
    shutil.rmtree(folder / "data")
    replace(folder / "cluster.yaml", re.sub(r"127\.0\.0\.1(:\d+)", r'"[::1]\1"', (folder / "cluster.yaml").read_text()))
    replace(c.connect, Path(c.connect).read_text().replace("127.0.0.1", "[::1]"))
    c.info = json.loads(Path(c.connect).read_text())
    c.nodes = c.info["nodes"]
    for node in c.nodes:
        if node.get("dir"):
            os.makedirs(node["dir"], exist_ok=True)
    c.must("init --cluster c/cluster.yaml")
    c.restart(c.nodes)
