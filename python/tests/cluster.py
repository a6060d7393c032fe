"""A real cluster for the tests: `butterfly up`, whose nodes a test may kill, pause and start again."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import yaml

import butterfly

REPOSITORY = Path(__file__).parents[2]


def until(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.05)
    return value


class Cluster:
    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.connect = directory / "cluster.json"
        self._up, self._restarted, self._paused = None, {}, []

    def start(self, *program):
        self.connect.unlink(missing_ok=True)
        self._up = subprocess.Popen([self.binary, "up", "--dir", self.directory, "--", *program])
        until(lambda: self.connect.exists() or self._up.poll() is not None)
        self.info = json.loads(self.connect.read_text())

    def reconfigure(self, edit):
        self.stop()
        path = self.directory / "cluster.yaml"
        config = yaml.safe_load(path.read_text())
        edit(config)
        path.write_text(yaml.safe_dump(config))
        self.start()

    def stop(self):
        self.resume()
        processes = [process for process in (self._up, *self._restarted.values()) if process]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def client(self, **options):
        return butterfly.Client(self.connect, **{"patience": 120, **options})

    def command(self, *arguments):
        return subprocess.run([self.binary, *map(str, arguments), "--connect", self.connect], check=True, stdout=subprocess.PIPE).stdout

    def nodes(self, location=None, role=None):
        return [node for node in self.info["nodes"] if location in (None, node["location"]) and role in (None, node["role"])]

    def pause(self, nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
            self._paused.append(node["pid"])
        until(lambda: all(_has_stopped(node["pid"]) for node in nodes))

    def resume(self):
        while self._paused:
            os.kill(self._paused.pop(), signal.SIGCONT)

    def kill(self, nodes):
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        for node in nodes:
            if restarted := self._restarted.pop(node["name"], None):
                restarted.wait()
            until(lambda pid=node["pid"]: not _exists(pid))

    def restart(self, nodes):
        for node in nodes:
            with open(self.directory / "logs" / f"{node['name']}.log", "a") as log:
                self._restarted[node["name"]] = subprocess.Popen(node["argv"], stdout=log, stderr=log)
            node["pid"] = self._restarted[node["name"]].pid


def _exists(pid):
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True


def _has_stopped(pid):
    """A signal goes to one thread, and the others go on serving until that one has had the CPU."""
    try:
        return all(") T " in stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:  # a thread has just ended
        return False


def data_of(run, stream, frame):
    return f"{run} {stream} {frame};".encode() * 1000


def take_run(client, run, frames, leave_out=(), **prompt):
    """Takes a run of data_of, and waits until it is settled and processed."""
    client.start_run(run, **prompt)
    for stream in client.streams:
        for frame in range(frames):
            if (stream, frame) not in leave_out:
                client.send(run, stream, frame, data_of(run, stream, frame))
    client.end_run(run, frames)
    client.wait(run)
    until(lambda: client.run(run).settled)
