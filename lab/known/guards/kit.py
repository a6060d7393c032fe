"""What the scripts in this folder share. Run them from the root of a checkout. They need PyYAML."""

import contextlib
import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, binary, need, until

CONTROL = "control" in sys.argv
T0 = time.monotonic()
QUICK = ["sh", "-c", "sha256sum | cut -c1-64"]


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


class Site(Cluster):
    """`butterfly up` in its default shape, with no run open. Once its nodes have `most`
    MiB together, the largest is killed and listed in `overgrown`."""

    def __init__(self, program=QUICK, most=5000):
        os.environ.setdefault("GOMAXPROCS", "4")
        super().__init__(program, opened=False)
        self.most, self.peak, self.overgrown, self.over = most, {}, [], False

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="butterfly-guards-"))
        self.sent, self.restarted, self.nodes, self.file = {}, [], [], self.dir / "c/cluster.yaml"
        self.up = subprocess.Popen(
            [binary(), "up", "--dir", self.dir / "c", "--", *self.program], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        try:
            until("cluster.json is written", 90, (self.dir / "c/cluster.json").exists)
            self.info = json.loads((self.dir / "c/cluster.json").read_text())
            self.nodes, self.tls = self.info["nodes"], ssl.create_default_context(cafile=self.info["ca"])
        except BaseException:
            self.__exit__()
            raise
        self.keepers = self.role("keeper")
        threading.Thread(target=self.guard, daemon=True).start()
        return self

    def widen(self, streams):
        """Gives the buffers so many streams together."""

        def change(config):
            buffers = [n for n in config["nodes"] if n["role"] == "buffer"]
            for i, n in enumerate(buffers):
                n["streams"] = [f"s{s:03}" for s in range(i, streams, len(buffers))]
                self.info["streams"].update({s: "https://" + n["addr"] for s in n["streams"]})

        need((r := self.apply(change)).returncode == 0, "the streams were not added: " + r.said[-300:])
        time.sleep(1)

    def __exit__(self, *a):
        self.over = True
        super().__exit__(*a)

    def ours(self, node):
        with contextlib.suppress(OSError):
            return str(self.dir) in Path("/proc", str(node["pid"]), "cmdline").read_text()
        return False

    def signal(self, nodes, number):
        super().signal([n for n in nodes if self.ours(n)], number)

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def dead(self):
        return [n["name"] for n in self.nodes if not self.ours(n)]

    def log(self, node):
        return (self.dir / "c/logs" / (node["name"] + ".log")).read_text(errors="replace")

    def start(self, nodes):
        for node in nodes:
            with open(self.dir / "c/logs" / (node["name"] + ".log"), "ab") as log:
                self.restarted.append(subprocess.Popen(node["argv"], stdout=log, stderr=log))
            node["pid"] = self.restarted[-1].pid

    def restart(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        time.sleep(1)
        self.start(nodes)

    def rss(self, node):
        with contextlib.suppress(OSError, TypeError):
            return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) // 1024
        return 0

    def cpu(self, node):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return 0

    def guard(self):
        while not self.over:
            now = {n["name"]: self.rss(n) for n in self.nodes}
            for name, rss in now.items():
                self.peak[name] = max(self.peak.get(name, 0), rss)
            if sum(now.values()) > self.most:
                self.overgrown.append(max(now, key=now.get))
                self.signal([n for n in self.nodes if n["name"] == self.overgrown[-1]], signal.SIGKILL)
                time.sleep(0.3)
            time.sleep(0.05)

    def token(self, name):
        return name if "." in name else (self.dir / "c/secrets/tokens" / name).read_text().strip()

    def link(self, at=None, timeout=30):
        return http.client.HTTPSConnection((at or self.keepers[0])["addr"], context=self.tls, timeout=timeout)

    def call(self, method, path, body=None, token="admin", at=None, timeout=30, headers=None, link=None):
        """One request below /v1, by default to the first keeper. No redirect is followed. Status 0 is no answer."""
        if headers is None:
            headers = {}
        own = link is None
        link = link or self.link(at, timeout)
        try:
            body = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":")).encode()
            link.request(method, "/v1" + path, body, {"Authorization": "Bearer " + self.token(token), **headers})
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, repr(error).encode()
        finally:
            if own:
                link.close()

    def get(self, path, **options):
        code, body = self.call("GET", path, **options)
        return json.loads(body) if code == 200 else {}

    def cli(self, *argv, token="admin", timeout=120):
        env = {**os.environ, "BUTTERFLY_CONNECT": str(self.dir / "c/cluster.json"), "BEARER_TOKEN": self.token(token)}
        try:
            r = subprocess.run(
                [binary(), *map(str, argv)], capture_output=True, text=True, errors="replace", timeout=timeout, cwd=self.dir, env=env
            )
        except subprocess.TimeoutExpired:
            r = subprocess.CompletedProcess(argv, -1, "", "it did not end")
        r.said = (r.stdout + r.stderr).strip()
        return r

    def must(self, *argv, **options):
        r = self.cli(*argv, **options)
        need(r.returncode == 0, f"`{' '.join(map(str, argv))[:80]}` gave exit {r.returncode}: {r.said[-300:]}")
        return r

    def edited(self, change):
        """Writes the cluster file with a change under another name, and returns its path."""
        import yaml

        config = yaml.safe_load(self.file.read_text())
        change(config)
        (path := self.dir / "c/next.yaml").write_text(json.dumps(config, indent=1))
        return path

    def apply(self, change, *flags):
        r = self.cli("cluster", "apply", path := self.edited(change), *flags)
        if r.returncode == 0:
            path.replace(self.file)
        return r

    def configure(self, programs=None, **keys):
        if programs is None:
            programs = {}
        r = self.apply(lambda config: (config["programs"].update(programs), config.update(keys)))
        need(r.returncode == 0, "the file was not applied: " + r.said[-300:])

    def send(self, run, frames, streams=None, size=1000):
        token, names = (
            {"Authorization": "Bearer " + self.token("detector")},
            [(s, n) for n in frames for s in streams or self.info["streams"]],
        )

        def part(names):
            links = {}
            for s, n in names:
                addr = urllib.parse.urlparse(self.info["streams"][s]).netloc
                link = links.setdefault(addr, http.client.HTTPSConnection(addr, context=self.tls, timeout=60))
                link.request("PUT", f"/v1/runs/{run}/streams/{s}/frames/{n}?wait=30s", os.urandom(size), token)
                answer = link.getresponse()
                answer.read()
                need(answer.status == 201, f"{s}/{n} was answered {answer.status}")

        width = 1 + min(len(names) // 16, 7)
        with ThreadPoolExecutor(width) as pool:
            list(pool.map(part, [names[i::width] for i in range(width)]))

    def take(self, run, length, *flags, size=1000, wait=True):
        """Takes a whole run, and waits for its prompt pass."""
        self.must("run", "start", run, *flags, token="detector")
        self.send(run, range(length), size=size)
        self.must("run", "end", run, "--frames", length, token="detector")
        if wait:
            self.must("wait", run, "--timeout", "90s")

    def panics(self):
        return {n["name"]: found[:3] for n in self.nodes if (found := re.findall(r"(?:panic|fatal error)[^\n]{0,260}", self.log(n)))}


class Detector(threading.Thread):
    """Sends a frame of some streams each second, and notes how long each second's prompt results take to be shown."""

    def __init__(self, c, run, streams=("s000", "s001", "s002", "s003")):
        super().__init__(daemon=True)
        self.c, self.number, self.streams, self.sent, self.delays, self.refused, self.stop = c, run, list(streams), [], [], [], False
        c.must("run", "start", run, "--streams", ",".join(streams), token="detector")
        self.start()
        threading.Thread(target=self.follow, daemon=True).start()

    def run(self):
        while not self.stop and not self.c.over:
            began = time.monotonic()
            try:
                self.c.send(self.number, [len(self.sent)], self.streams)
            except (SystemExit, OSError, http.client.HTTPException) as error:
                self.refused.append(str(error))
            self.sent.append(began)
            time.sleep(max(0, began + 1 - time.monotonic()))

    def follow(self):
        turn = 0
        while not self.c.over:
            turn += 1
            done = self.c.get(f"/runs/{self.number}/passes/prompt", at=self.c.keepers[turn % len(self.c.keepers)], timeout=5).get("done", 0)
            while len(self.delays) < min(done // len(self.streams), len(self.sent)):
                self.delays.append(time.monotonic() - self.sent[len(self.delays)])
            time.sleep(0.2)

    def lag(self):
        """The age of the oldest second that lacks a result, or the longest delay of the last few."""
        waiting = time.monotonic() - self.sent[len(self.delays)] if len(self.delays) < len(self.sent) else 0
        return round(max([waiting, *self.delays[-3:]]), 1)
