"""A small cluster whose sites each have a WebDAV archive on loopback, for the scripts in this folder.
Run them from the root of a checkout. They need openssl; those with stores of a fixed size also need root and `unshare`."""

import http.server
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import SITES
from promises.rig import Rig, give_up, must, soon

CONTROL = "control" in sys.argv
BEGAN = time.monotonic()
RIDGEWAY, CORBEL = SITES


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def play(case, own_mounts=False):
    """`case` returns (the fault was seen, one line). Anything that it raises is a failed set-up."""
    try:
        if own_mounts and not os.environ.get("KIT_HAS_OWN_MOUNTS"):
            if os.geteuid() or not shutil.which("unshare"):
                give_up("this needs root and unshare")
            os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "KIT_HAS_OWN_MOUNTS": "1"})
        bug, line = case()
    except BaseException as failure:
        if not isinstance(failure, SystemExit):
            traceback.print_exc()
        print("SET-UP FAILED:", failure)
        sys.exit(2)
    print(("BUG: " if bug else "ok: ") + line)
    sys.exit(1 if bug else 0)


class Archive:
    """WebDAV below /raw, in memory. With `tape`, it has the Tape REST API too."""

    def __init__(self, folder, tape=False):
        self.files, self.log, self.tape, self.offline, self.requests = {}, [], tape, set(), {}
        self.rotten = set()  # these are read with other bytes, while their checksums stay
        self.queued = lambda path: False  # says which files the tape has yet to bring, though it was asked
        self.status = None  # if set, the answer to every request
        self.gate = threading.Event()  # requests wait while it is clear
        self.gate.set()
        self.hook = lambda method, path: None  # may return a status to answer with
        self.ca, key = str(folder / "archive.pem"), folder / "archive.key"
        if not key.exists():
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "ec",
                    "-pkeyopt",
                    "ec_paramgen_curve:P-256",
                    "-nodes",
                    "-subj",
                    "/CN=archive",
                    "-days",
                    "2",
                    "-addext",
                    "subjectAltName=IP:127.0.0.1,DNS:localhost",
                    "-keyout",
                    key,
                    "-out",
                    self.ca,
                ],
                check=True,
                capture_output=True,
            )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.ca, key)
        self.server = Server(("127.0.0.1", 0), Handler)
        self.server.archive = self
        self.server.socket = context.wrap_socket(self.server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.url = f"https://127.0.0.1:{self.server.server_address[1]}/raw"

    def settings(self):
        return {"url": self.url, "ca": self.ca, **({} if self.tape else {"disk_only": True})}

    def bundles(self, run, stream=""):
        """The paths of a run's bundles of raw frames."""
        return sorted(p for p in list(self.files) if p.startswith(f"{run}/{stream}") and p.endswith(".tar") and "/passes/" not in p)

    def outputs(self, run):
        return sorted(p for p in list(self.files) if p.startswith(f"{run}/passes/") and p.endswith(".tar"))

    def fetch(self, paths, folder):
        """Copies files out, as an operator would before `run restore`."""
        for path in paths:
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_bytes(self.files[path])
        return [folder / path for path in paths]


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        for name, value in {"Content_Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def serve(self):
        a, size = self.server.archive, int(self.headers.get("Content-Length", 0))
        body, path = self.rfile.read(size), self.path.partition("?")[0].removeprefix("/raw/")
        if len(body) < size:
            self.close_connection = True
            return
        a.log.append((self.command, path))
        a.gate.wait(240)
        if status := a.status or a.hook(self.command, path):
            return self.answer(status)
        if a.tape and path.startswith(("/.well-known/", "/api/")):
            return self.tape(a, path, body)
        data = a.files.get(path)
        if self.command == "PUT":
            a.files[path] = body
            return self.answer(201)
        if self.command == "MKCOL":
            return self.answer(201)
        if data is None:
            return self.answer(404)
        if self.command == "MOVE":
            to = urllib.parse.urlsplit(self.headers["Destination"]).path.removeprefix("/raw/")
            a.files[to] = a.files.pop(path)
            a.offline.discard(to)
            return self.answer(201)
        if self.command == "DELETE":
            del a.files[path]
            return self.answer(204)
        if self.command == "GET" and path in a.offline:
            return self.answer(403)
        if self.command == "GET" and path in a.rotten:
            data = bytes(byte ^ 1 for byte in data)
        if span := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(data) - 1)
            if first > last:
                return self.answer(416)
            return self.answer(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")
        self.answer(200, data, Digest=f"adler32={zlib.adler32(data):08x}")

    def tape(self, a, path, body):
        if path.startswith("/.well-known/"):
            return self.answer(200, {"sitename": "site", "endpoints": [{"uri": f"https://{self.headers['Host']}/api/v1", "version": "v1"}]})
        if path.endswith("/archiveinfo"):

            def about(p):
                name = p.removeprefix("/raw/")
                return {"error": "no such file"} if name not in a.files else {"locality": "TAPE" if name in a.offline else "DISK_AND_TAPE"}

            return self.answer(200, [{"path": p, **about(p)} for p in json.loads(body)["paths"]])
        if path.endswith("/stage"):
            request = os.urandom(8).hex()
            a.requests[request] = [f["path"].removeprefix("/raw/") for f in json.loads(body)["files"]]
            return self.answer(201, {"requestId": request})
        asked = a.requests[path.rpartition("/")[2]]
        a.offline -= {name for name in asked if not a.queued(name)}
        self.answer(200, {"files": [{"path": "/raw/" + name, "state": "STARTED" if name in a.offline else "COMPLETED"} for name in asked]})

    do_GET = do_HEAD = do_PUT = do_POST = do_MOVE = do_MKCOL = do_DELETE = serve


class Site(Rig):
    """`retention` has the keys other than `archives`. `store_mb` gives each store a filesystem of that size."""

    def __init__(self, retention=None, archived=SITES, tape=False, store_mb=0, guard=None, **options):
        super().__init__(**{"workers": 1, **options})
        self.retention, self.archived, self.tape, self.store_mb, self.guard, self.mounts = (
            retention or {},
            archived,
            tape,
            store_mb,
            guard,
            [],
        )
        self.archives = {}

    def write_config(self):
        if not self.archives:
            self.archives = {site: Archive(self.dir, self.tape) for site in SITES}
            self.config["retention"] = {**self.retention, "archives": {site: self.archives[site].settings() for site in self.archived}}
            if self.guard:
                self.config["archive"] = self.archives[self.guard].settings()
            for node in self.nodes:
                if self.store_mb and node["role"] == "store":
                    folder = self.dir / "c" / node["dir"]
                    folder.mkdir(parents=True)
                    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.store_mb}m", "store", folder], check=True)
                    self.mounts.append(folder)
        super().write_config()

    def __exit__(self, *_):
        self.stop(self.nodes)
        for folder in self.mounts:
            subprocess.run(["umount", "--lazy", folder])
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir / "logs", keep, dirs_exist_ok=True)
        super().__exit__()

    def cli(self, *argv, show=0):
        done = self.command(*argv)
        done.said = (done.stdout + done.stderr).strip()
        if show:
            words = " ".join(str(a) for a in argv if not isinstance(a, Path))
            say(
                f"$ butterfly {words} -> exit {done.returncode}"
                + "".join("\n          " + line[:300] for line in done.said.splitlines()[-show:])
            )
        return done

    def apply(self, *flags):
        self.write_config()
        return self.cli("cluster", "apply", self.dir / "c/cluster.yaml", *flags, show=4)

    def send(self, run, frames, size=2000, streams=None):
        def one(name):
            body = self.sent.setdefault((run, *name), os.urandom(size))
            url = f"{self.info['streams'][name[0]]}/v1/runs/{run}/streams/{name[0]}/frames/{name[1]}?wait=20s"
            return soon(40, lambda: self.http("PUT", url, body)[0] in (200, 201))

        with ThreadPoolExecutor(4) as pool:
            if not all(pool.map(one, [(s, n) for n in frames for s in streams or self.info["streams"]])):
                give_up(f"a frame of run {run} was not taken")

    def end_run(self, run, frames, *flags):
        must(f"run {run} ends", 60, lambda: self.command("run", "end", run, "--frames", frames, *flags).returncode == 0)

    def take(self, run, frames, size=2000, wait=True):
        must(f"run {run} starts", 60, lambda: self.command("run", "start", run).returncode == 0)
        self.send(run, range(frames), size)
        self.end_run(run, frames)
        if wait:
            self.ok("wait", run, "--timeout", "100s")

    def json(self, path, site=RIDGEWAY):
        code, body = self.http("GET", f"{self.info['sites'][site][0]}/v1/{path}")
        return json.loads(body) if code == 200 else {}

    def counts(self, run, key, site=RIDGEWAY):
        """How many of a run's frames each site has `archived`, or `evicted`."""
        found = self.json(f"runs/{run}", site).get(key) or {}
        return [found.get(s, 0) for s in SITES]

    def until_all(self, run, key, frames, seconds=90, sites=SITES):
        want = [frames if s in sites else 0 for s in SITES]
        must(f"run {run} is {key}", seconds, lambda: all(self.counts(run, key, s) == want for s in SITES))
        say(f"run {run} is {key} at {' and '.join(sites)}")

    def read(self, run, stream, n, site=RIDGEWAY, query=""):
        return self.http("GET", f"{self.info['sites'][site][0]}/v1/runs/{run}/streams/{stream}/frames/{n}{query}")

    def readable(self, run, site=RIDGEWAY, query=""):
        """How many of the frames that were sent read right."""
        return sum(self.read(*key, site, query) == (200, body) for key, body in self.sent.items() if key[0] == run)

    def fill(self, site):
        stores = [n for n in self.json("status", site).get("nodes", []) if n["role"] == "store" and n["location"] == site]
        return sum(n.get("used_bytes", 0) for n in stores) / max(sum(n.get("capacity_bytes", 0) for n in stores), 1)

    def log(self, node):
        return (self.dir / "logs" / node["name"]).read_text(errors="replace")

    def dead(self):
        """The nodes that have ended by themselves."""
        return [n for n in self.nodes if not n["ended_by_us"] and n["process"].poll() is not None]
