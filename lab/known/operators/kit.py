"""A cluster in which each node has its own copy of the cluster file and its own binary, as on real machines."""

import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import sys
import time
import traceback

from cluster import SITES, binary
from promises.rig import Rig, give_up, must

CONTROL = "control" in sys.argv[1:]
CKSUM = ["sh", "-c", "cksum"]
UP_TO_DATE = "Both sites are up to date"


def play(main):
    """Exits 1 if main returns true, 0 if it returns false, and 2 if it raises."""
    try:
        broken, seen = main()
    except SystemExit as stop:
        if stop.code != 2:
            print("the set-up did not come about:", stop.code)
        sys.exit(2)
    except BaseException:
        traceback.print_exc()
        give_up("an exception")
    print(seen)
    sys.exit(1 if broken else 0)


def old_binary():
    return os.environ.get("BUTTERFLY_OLD_BINARY") or give_up("set BUTTERFLY_OLD_BINARY to a build of f8cda1f")


def content(run, stream, n, size=0):
    tag = f"<run {run} {stream} {n}>".encode()
    return tag + hashlib.shake_128(tag).digest(size)


class Farm(Rig):
    """`write_config` changes only the admin's file. A node keeps the copy that it was installed with."""

    exe = None

    def binary(self):
        return self.exe or binary()

    def install(self, nodes):
        for node in nodes:
            shutil.copy(self.dir / "c/cluster.yaml", self.file_of(node))

    def file_of(self, node):
        return self.dir / "c" / f"{node['name']}.yaml"

    def start(self, nodes):
        self.install([n for n in nodes if not self.file_of(n).exists()])
        for node in nodes:
            (self.dir / "c" / node["dir"]).mkdir(parents=True, exist_ok=True)
            with open(self.dir / "logs" / node["name"], "ab") as log:
                node["process"] = subprocess.Popen(
                    [node.get("exe") or self.binary(), node["role"], "--cluster", self.file_of(node), "--node", node["name"]],
                    stdout=log,
                    stderr=log,
                    env={**os.environ, "BUTTERFLY_CLOCK_OFFSET_FILE": str(self.dir / "clocks" / node["name"]), "GOMAXPROCS": "4"},
                    group=self.group(node["location"]) if os.environ.get("RIG_HAS_OWN_NETWORK") else None,
                )
            node["ended_by_us"] = False

    def up(self, nodes):
        self.start(nodes)
        must("the nodes are ready", 90, lambda: self.ready(nodes))

    def command(self, *argv, timeout=120, token=None):
        env = {**os.environ, "BUTTERFLY_CONNECT": str(self.dir / "c/cluster.json")}
        if token:
            env["BEARER_TOKEN_FILE"] = str(self.dir / "c/secrets/tokens" / token)
        return subprocess.run([self.binary(), *map(str, argv)], capture_output=True, text=True, errors="replace", timeout=timeout, env=env)

    def node(self, name):
        return next(n for n in self.nodes if n["name"] == name)

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def path(self, node):
        return self.dir / "c" / node["dir"]

    def unlist(self, node):
        self.config["nodes"].remove(node["line"])

    def apply(self, *flags):
        self.write_config()
        return self.command("cluster", "apply", self.dir / "c/cluster.yaml", *flags)

    def applied(self, *flags):
        done = self.apply(*flags)
        return done.stdout if done.returncode == 0 else give_up(f"cluster apply exited {done.returncode}: {done.stderr.strip()}")

    def says(self, words, site=SITES[0]):
        return words in self.command("status", "--site", site).stdout

    def settle(self, seconds=90):
        must(UP_TO_DATE, seconds, lambda: all(self.says(UP_TO_DATE, site) for site in SITES))

    def get(self, site, path):
        return self.http("GET", f"{self.info['sites'][site][0]}/v1/{path}")

    def send(self, run, stream, n, size=0, to=None, data=None):
        address = f"https://{to['addr']}" if to else self.info["streams"][stream]
        return self.http("PUT", f"{address}/v1/runs/{run}/streams/{stream}/frames/{n}", data or content(run, stream, n, size))[0]

    def fill(self, run, frames, size=0, streams=None):
        for n in frames:
            for stream in streams or self.info["streams"]:
                if (code := self.send(run, stream, n, size)) != 201:
                    give_up(f"frame {n} of {stream} in run {run} was answered {code}")

    def finish(self, run, frames, *flags):
        must(f"run {run} ends", 60, lambda: self.command("run", "end", run, "--frames", frames, *flags).returncode == 0)

    def whole_run(self, run, frames, *start, size=0):
        self.ok("run", "start", run, *start)
        self.fill(run, range(frames), size)
        self.finish(run, frames)
        self.ok("wait", run, "--timeout", "90s")

    def lines(self, *argv):
        return [json.loads(line) for line in self.command(*argv, "--json").stdout.splitlines()]


class Sender:
    """`butterfly send --records` on one stream, with the connection file as it is now."""

    def __init__(self, farm, run, stream):
        self.run, self.stream, self.count = run, stream, 0
        self.words = open(farm.dir / f"send-{run}-{stream}", "w+")  # noqa: SIM115, it lasts as long as the sender
        connect = farm.dir / f"connect-{run}-{stream}.json"
        shutil.copy(farm.dir / "c/cluster.json", connect)
        self.process = subprocess.Popen(
            [binary(), "send", str(run), stream, "--records", "--connect", connect],
            stdin=subprocess.PIPE,
            stdout=self.words,
            stderr=self.words,
            bufsize=0,
        )

    def next(self):
        data, self.count = content(self.run, self.stream, self.count, 200), self.count + 1
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(len(data).to_bytes(4, "big") + data)

    def end(self):
        self.process.stdin.close()
        try:
            return self.process.wait(90)
        finally:
            self.process.kill()


def emit(senders, frames, period=0.5):
    for _ in range(frames):
        for sender in senders:
            sender.next()
        time.sleep(period)
