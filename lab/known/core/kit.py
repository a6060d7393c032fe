"""What the scripts about the custody of frames share: a cluster of separate nodes, a sender, and readers of the catalog."""

import hashlib
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import threading
import traceback
from pathlib import Path

from cluster import SITES
from promises.rig import Rig, give_up, must

CONTROL = "control" in sys.argv
A, B = SITES


def own_mounts():
    """Runs this program again in a mount namespace of its own, so that nothing else keeps its filesystems in use."""
    if not os.environ.get("KIT_HAS_OWN_MOUNTS"):
        if os.geteuid():
            give_up("this needs root")
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "KIT_HAS_OWN_MOUNTS": "1"})


def spans(ranges, **only):
    return {n for r in ranges or () if all(r.get(k) == v for k, v in only.items()) for n in range(r["from"], r["to"])}


def content(key, size):
    return random.Random(repr(key)).randbytes(size)


class Site(Rig):
    """A cluster with no workers unless some are asked for. `disks` gives each store that many directories."""

    def __init__(self, disks=1, workers=0, **options):
        super().__init__(workers=workers, **options)
        self.mounts, self.local = [], threading.local()
        for node in self.nodes:
            if node["role"] == "store" and disks > 1:
                node["disks"] = node["line"]["disks"] = [f"{node['dir']}/d{i}" for i in range(disks)]

    def __exit__(self, *why):
        self.signal([n for n in self.nodes if self.alive(n)], signal.SIGCONT)
        self.stop(self.nodes)
        for mount in reversed(self.mounts):
            subprocess.run(["umount", "-l", mount], stderr=subprocess.DEVNULL)
        super().__exit__(*why)

    def start(self, nodes):
        for node in nodes:
            for disk in node.get("disks", ()):
                (self.dir / "c" / disk).mkdir(parents=True, exist_ok=True)
        super().start(nodes)

    def up(self, nodes):
        self.start(nodes)
        must("the nodes are ready", 60, lambda: self.ready(nodes))

    def node(self, name):
        return next(n for n in self.nodes if n["name"] == name)

    def path(self, node):
        return self.dir / "c" / node["dir"]

    def log(self, node):
        return (self.dir / "logs" / node["name"]).read_text(errors="replace")

    def alive(self, node):
        return node["process"] is not None and node["process"].poll() is None

    def call(self, addr, method, path, body=None, timeout=40, **options):
        """One request on a connection that this thread keeps. The status is 0 if no answer came."""
        pool = self.local.__dict__
        for fresh in (addr not in pool, True):
            if fresh:
                pool[addr] = http.client.HTTPSConnection(addr, context=self.tls, timeout=timeout)
            try:
                pool[addr].timeout = timeout
                if pool[addr].sock:
                    pool[addr].sock.settimeout(timeout)
                pool[addr].request(
                    method, path, body() if callable(body) else body, {"Authorization": "Bearer " + self.info["token"]}, **options
                )
                answer = pool[addr].getresponse()
                return answer.status, answer.read(), answer.headers
            except (OSError, http.client.HTTPException) as error:
                pool.pop(addr).close()
                if fresh or isinstance(error, TimeoutError):
                    return 0, repr(error).encode(), {}

    def owner(self, stream):
        return next(n for n in self.nodes if stream in n.get("streams", ()))

    def offer(self, stream, n, data, query="", to=None, run=None, **options):
        return self.call(
            (to or self.owner(stream))["addr"], "PUT", f"/v1/runs/{run or self.run}/streams/{stream}/frames/{n}{query}", data, **options
        )[:2]

    def send(self, stream, n, size, query=""):
        data = content((self.run, stream, n), size)
        code, text = self.offer(stream, n, data, query)
        if code != 201:
            give_up(f"{stream}/{n} was answered {code}: {text[:200]}")
        self.sent[stream, n] = hashlib.sha256(data).hexdigest()

    def states(self, site):
        """Each known frame's state in a site's catalog, with the reason of a loss. It is empty if no catalog is given."""
        found = {}
        for name, s in self.catalog(site).items():
            found.update({(name, n): "saved" for n in range(s["known"])})
            for r in s["unsaved"]:
                found.update({(name, n): r["state"] + (":" + r["reason"] if r.get("reason") else "") for n in range(r["from"], r["to"])})
        return found

    def tally(self, site):
        states = list(self.states(site).values())
        return {state: states.count(state) for state in sorted(set(states))}

    def missing(self, site):
        return {(name, n) for name, s in self.catalog(site).items() for n in spans(s["missing"])}

    def everywhere(self):
        """Whether both sites call all that was sent saved, and miss none of it."""
        return all(
            (states := self.states(site)) and all(states.get(k) == "saved" for k in self.sent) and not self.missing(site) & set(self.sent)
            for site in SITES
        )

    def read(self, site, key, query=""):
        code, body = self.ask(site, "GET", "/streams/{}/frames/{}".format(*key) + query)
        return "wrong" if code == 200 and hashlib.sha256(body).hexdigest() != self.sent[key] else code

    def copies(self, site, key):
        code, body = self.ask(site, "GET", "/streams/{}/frames/{}/story".format(*key))
        return [(c["node"], c["mark"]) for c in json.loads(body).get("copies") or [] if c["mark"] != "released"] if code == 200 else []

    def status(self, site=A):
        return self.command("status", "--site", site).stdout

    def metric(self, node, name):
        text = self.call(node["addr"], "GET", "/metrics")[1].decode()
        return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))

    def mount(self, folder, *argv):
        Path(folder).mkdir(parents=True, exist_ok=True)
        if subprocess.run(["mount", *map(str, argv), folder]).returncode:
            give_up("it cannot mount, which needs root")
        self.mounts.append(folder)


def main(case):
    """The case returns whether the bug showed, and what it saw."""
    try:
        faulty, saw = case()
    except SystemExit as why:
        if why.code != 2:
            print("the set-up did not come about:", why.code)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        print("the set-up did not come about")
        sys.exit(2)
    print(("FAULT: " if faulty else "holds: ") + saw)
    sys.exit(1 if faulty else 0)
