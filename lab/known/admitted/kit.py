"""What the newer scripts in this folder share. Run them from the root of a checkout. Each takes `control`, which leaves out the trigger."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import urllib.parse
import zlib
from pathlib import Path

from cluster import SITES, binary, until
from everyday.common import C, Quiet, descendants, run
from promises.rig import Rig, soon

RIDGEWAY, CORBEL = SITES


class Small(Rig):
    """A Rig with one worker at each site. `prompt` is that program as the cluster file has it."""

    serve = C.serve

    def __init__(self, prompt=None, **settings):
        super().__init__(**{"workers": 1, **settings})
        if prompt:
            self.config["programs"]["prompt"] = json.loads(json.dumps(prompt, default=str))

    def __enter__(self):
        if os.environ.get("RIG_HAS_OWN_NETWORK"):
            self.split([])
        return super().__enter__()

    def __exit__(self, *_):
        self.signal(self.nodes, signal.SIGCONT)
        self.stop(self.role("worker"), signal.SIGTERM)
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir / "logs", keep, dirs_exist_ok=True)
        super().__exit__()

    def start(self, nodes):
        """Each node is in a group of its own, by which `split` knows its packets."""
        for node in nodes:
            gid = self.gid(node)
            self.group = lambda _, gid=gid: gid
            super().start([node])

    def gid(self, node):
        return node.setdefault("gid", 61000 + self.nodes.index(node))

    def split(self, side, *more):
        """Drops all that passes between these nodes and the others, both ways. Clients still reach everybody. It needs own_network()."""
        assert os.environ.get("RIG_HAS_OWN_NETWORK")
        rest, rules = (
            [n for n in self.nodes if n not in side],
            [f"ct state new meta skgid {gid} ct mark set {gid}" for gid in range(61000, 61040)] + list(more),
        )
        for near, far in ((side, rest), (rest, side)) if side else ():
            ports = ", ".join(n[key].split(":")[1] for n in far for key in ("addr", "etcd_peer", "etcd_client") if key in n)
            groups = ", ".join(str(self.gid(n)) for n in near)
            rules.append(f"meta l4proto tcp ct mark {{ {groups} }} ct original proto-dst {{ {ports} }} drop")
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="flush ruleset\ntable inet cut {\nchain out {\ntype filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n",
        )

    def cut(self, location):
        self.split(self.pick(location))

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def named(self, *names):
        return [n for n in self.nodes if n["name"] in names]

    def cli(self, *argv, show=2, **options):
        return run(binary(), *argv, show=show, env={"BUTTERFLY_CONNECT": str(self.dir / "c/cluster.json")}, **options)

    def must(self, *argv, seconds=60):
        tries = []
        if not soon(seconds, lambda: tries.append(self.cli(*argv, show=0)) or tries[-1].returncode == 0):
            sys.exit(f"`butterfly {' '.join(map(str, argv))}` exited {tries[-1].returncode}: {tries[-1].said[-400:]}")
        return tries[-1].stdout

    def apply(self, *flags):
        self.write_config()
        return self.cli("cluster", "apply", self.dir / "c/cluster.yaml", *flags, show=3)

    def begin_run(self, number, *flags):
        self.run = number
        self.must("run", "start", number, *flags)

    def send(self, frames, streams=None, data=None):
        for n in frames:
            for stream in streams or list(self.info["streams"]):
                body = self.sent[self.run, stream, n] = data(stream, n) if data else f"run {self.run} {stream} {n}\n".encode()
                until(
                    f"{stream}/{n} is taken",
                    30,
                    lambda stream=stream, n=n, body=body: self.put(stream, f"{n}?wait=10s", body) in (200, 201),
                )

    def end_run(self, frames, *flags):
        self.must("run", "end", self.run, "--frames", frames, *flags)

    def take(self, number, frames, **options):
        self.begin_run(number)
        self.send(range(frames), **options)
        self.end_run(frames)

    def wait(self, name="prompt", seconds=60):
        """The exit status of `butterfly wait`."""
        return self.cli("wait", self.run, "--pass", name, "--timeout", f"{seconds}s", show=1).returncode

    def put_at(self, buffer, stream, n, body, query=""):
        return self.http("PUT", f"https://{buffer['addr']}/v1/runs/{self.run}/streams/{stream}/frames/{n}{query}", body)[0]

    def states(self, stream, site=RIDGEWAY):
        """The state of each of a stream's frames that a site's catalog does not call saved."""
        unsaved = self.catalog(site).get(stream, {}).get("unsaved") or []
        return {n: r.get("state") for r in unsaved for n in range(r["from"], r["to"])}

    def get(self, path="", site=RIDGEWAY):
        code, body = self.ask(site, "GET", path)
        return json.loads(body) if code == 200 else {}

    def outputs(self, name="prompt", below="frames/%d"):
        """What can be read of each result that is committed as `ok`, by stream and frame."""
        found = {}
        for row in self.rows(RIDGEWAY, name):
            if row["status"] == "ok":
                code, body = self.ask(RIDGEWAY, "GET", f"/passes/{name}/streams/{row['stream']}/" + below % row["frame"])
                found[row["stream"], row["frame"]] = body if code == 200 else None
        return found

    def log(self, node):
        return (self.dir / "logs" / node["name"]).read_text(errors="replace")

    def processes(self, name):
        """The processes of that name below this cluster's workers."""
        found = []
        for worker in self.role("worker"):
            for pid in descendants(worker["process"].pid):
                with contextlib.suppress(OSError):
                    found += [pid] * (Path(f"/proc/{pid}/comm").read_text().strip() == name)
        return found


class Archive:
    """A WebDAV archive in memory. `before(method, path)` runs ahead of each answer, and may hold it up."""

    def __init__(self, c):
        self.files, self.asked, self.before, outer = {}, [], lambda method, path: None, self

        class Handler(Quiet):
            protocol_version = "HTTP/1.1"

            def any(self):
                path, body = self.path.partition("?")[0].removeprefix("/raw/"), self.rfile.read(int(self.headers.get("Content-Length", 0)))
                outer.asked.append((self.command, path))
                outer.before(self.command, path)
                if self.command == "PUT":
                    outer.files[path] = body
                elif self.command != "MKCOL" and path not in outer.files:
                    return self.answer(404)
                elif self.command == "MOVE":
                    outer.files[urllib.parse.urlsplit(self.headers["Destination"]).path.removeprefix("/raw/")] = outer.files.pop(path)
                elif self.command == "DELETE":
                    del outer.files[path]
                elif self.command != "MKCOL":
                    data = outer.files[path]
                    if span := self.headers.get("Range"):
                        first, last = map(int, span.removeprefix("bytes=").split("-"))
                        last = min(last, len(data) - 1)
                        return self.answer(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")
                    return self.answer(200, data, Digest=f"adler32={zlib.adler32(data):08x}")
                self.answer(201)

            do_GET = do_HEAD = do_PUT = do_MOVE = do_MKCOL = do_DELETE = any

        self.settings = {"url": c.serve(Handler) + "/raw", "ca": c.own_ca, "disk_only": True}

    def bundles(self):
        return sorted(path for path in list(self.files) if path.endswith(".tar"))


class Archived(Small):
    """Each site has an Archive. `retention` has the keys other than `archives`."""

    def __init__(self, retention, **settings):
        super().__init__(**settings)
        self.config["retention"], self.archives = retention, {}

    def write_config(self):
        if not self.archives:
            self.archives = {site: Archive(self) for site in SITES}
            self.config["retention"]["archives"] = {site: a.settings for site, a in self.archives.items()}
        super().write_config()

    def count(self, key, site):
        """How many of the run's frames a site has `archived`, or `evicted`."""
        return (self.get("", site).get(key) or {}).get(site, 0)

    def readable(self, site=RIDGEWAY, query=""):
        return sum(
            self.ask(site, "GET", f"/streams/{s}/frames/{n}{query}") == (200, body)
            for (r, s, n), body in self.sent.items()
            if r == self.run
        )
