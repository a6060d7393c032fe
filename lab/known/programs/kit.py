"""What the scripts in this folder share: a small cluster whose programs run in the sandbox, and a way to run the same program by hand."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import SITES, binary, need, until
from promises.rig import Rig, soon


class Farm(Rig):
    """A Rig with one worker at each site. Its programs are given as the cluster file has them."""

    started_in = "/"

    def __init__(self, programs, **settings):
        super().__init__(**{"workers": 1, "buffers": 1, "streams": 2, **settings})
        self.config["programs"] = json.loads(json.dumps({"prompt": {"command": ["cksum"]}, **programs}, default=str))

    def start(self, nodes):
        for node in nodes:
            (self.dir / "c" / node["dir"]).mkdir(parents=True, exist_ok=True)
            with open(self.dir / "logs" / node["name"], "ab") as log:
                argv = [binary(), node["role"], "--cluster", self.dir / "c/cluster.yaml", "--node", node["name"]]
                node["process"] = subprocess.Popen(argv, stdout=log, stderr=log, cwd=self.started_in, env={**os.environ, "GOMAXPROCS": "4"})

    def __exit__(self, *_):
        self.stop(self.role("worker"), signal.SIGTERM)
        super().__exit__()

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def send(self, run, frames, data=None, period=0):
        """Sends those frames on every stream."""
        self.run = run
        for n in frames:
            for stream in self.info["streams"]:
                body = self.sent[run, stream, n] = data(stream, n) if data else f"run {run} {stream} {n}\n".encode()
                until("a frame is taken", 30, lambda stream=stream, n=n, body=body: self.put(stream, f"{n}?wait=10s", body) in (200, 201))
            time.sleep(period)

    def begin_run(self, run, *flags):
        until(f"run {run} starts", 60, lambda: self.command("run", "start", run, *flags).returncode == 0)

    def end_run(self, run, frames, *flags):
        until(f"run {run} ends", 60, lambda: self.command("run", "end", run, "--frames", frames, *flags).returncode == 0)

    def take(self, run, frames, *flags, data=None, period=0):
        self.begin_run(run, *flags)
        self.send(run, range(frames), data, period)
        self.end_run(run, frames)

    def wait(self, run, name="prompt", seconds=60):
        """The exit status of `butterfly wait`."""
        return self.command("wait", run, "--pass", name, "--timeout", f"{seconds}s").returncode

    def listed(self, run, name="prompt"):
        self.run = run
        return self.rows(SITES[0], name)

    def outputs(self, run, name="prompt"):
        """The bytes of each output that is committed as `ok`, by stream and frame."""
        found = {}
        for row in self.listed(run, name):
            if row["status"] == "ok":
                path = f"/passes/{name}/streams/{row['stream']}/frames/{row['frame']}"
                code, found[row["stream"], row["frame"]] = soon(
                    20, lambda path=path: (got := self.ask(SITES[0], "GET", path))[0] == 200 and got
                ) or (
                    0,
                    b"",
                )
                need(code == 200, f"{path} cannot be read")
        return found

    def fails(self, run, name="prompt"):
        """Whether the program fails in the open, which is no wrong answer."""
        return any(row["status"] == "failed" for row in self.listed(run, name)) or "fails on" in self.says("pass", "show", run, name)[1]

    def says(self, *argv):
        done = self.command(*argv)
        return done.returncode, " | ".join(line.strip() for line in (done.stdout + done.stderr).strip().splitlines())


@contextlib.contextmanager
def installed(files, package=False):
    """A program's directory, with these files, and with the checkout's `serve` as the module `butterfly` if that is asked for."""
    with tempfile.TemporaryDirectory(prefix="butterfly-program-") as name:
        folder = Path(name, "reco")
        if package:
            files = {**files, "butterfly.py": Path("python/src/butterfly/program.py").read_text()}
        for path, text in files.items():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_text(text)
            (folder / path).chmod(0o755 if text.startswith("#!") else 0o644)
        yield folder


def by_hand(folder, command, frame=b"", **variables):
    """The output of `command < frame.raw > output` in a fresh copy of a program's directory."""
    with tempfile.TemporaryDirectory(prefix="butterfly-by-hand-") as name:
        subprocess.run(["cp", "-a", folder.parent, f"{name}/copy"], check=True)
        Path(name, "frame.raw").write_bytes(frame)
        with open(f"{name}/frame.raw", "rb") as given, open(f"{name}/output", "wb") as made:
            done = subprocess.run(
                list(map(str, command)),
                stdin=given,
                stdout=made,
                stderr=subprocess.PIPE,
                cwd=f"{name}/copy/{folder.name}",
                env={**os.environ, **{f"BUTTERFLY_{k}": str(v) for k, v in variables.items()}},
                timeout=120,
            )
        need(done.returncode == 0, f"by hand, the program fails: {done.stderr.decode()[-500:]}")
        return Path(name, "output").read_bytes()
