"""Times each way to send and to read, on many small files and on a large one. README.md has the table.

It starts a cluster on this machine. The inputs are ROOT files of random numbers and uneven sizes, which are new each time.
Every answer is compared with them after its clock has stopped.
"""

import argparse
import itertools
import os
import random
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import butterfly
import fsspec
import numpy
import uproot

REPOSITORY = Path(__file__).resolve().parents[2]
# The prompt pass copies this much of each frame. A small file is so read as an output, which takes more checks than a frame.
LARGEST_OUTPUT = 1_000_000
RUNS = itertools.count(1)


def call(*command: object, **options: Any) -> None:
    subprocess.run([str(word) for word in command], check=True, **{"stdout": subprocess.DEVNULL, **options})


def build(tools: Path) -> None:
    """Builds what the directory lacks, so another version's programs can be put there beforehand."""
    here, cpp = REPOSITORY / "benchmarks/interfaces", REPOSITORY / "cpp"
    sources = [here / "send.cpp", cpp / "src/sender.cpp"]
    recipes: dict[str, list[object]] = {
        "butterfly": ["go", "build", "-o", tools / "butterfly", "./cmd/butterfly"],
        "goclient": ["go", "build", "-o", tools / "goclient", here / "goclient"],
        "send": ["c++", "-std=c++17", "-O2", "-pthread", "-I", cpp / "include", *sources, "-lcurl", "-lxxhash", "-o", tools / "send"],
    }
    for name, recipe in recipes.items():
        if not (tools / name).exists():
            call(*recipe, cwd=REPOSITORY)


@contextmanager
def cluster(command: Path) -> Iterator[butterfly.Client]:
    directory = Path(tempfile.mkdtemp())
    connect = directory / "cluster.json"
    os.environ["BUTTERFLY_CONNECT"] = str(connect)
    prompt = ["head", "-c", str(LARGEST_OUTPUT)]
    up = subprocess.Popen([command, "up", "--dir", directory, "--", *prompt], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not connect.exists() and up.poll() is None:
            time.sleep(0.05)
        yield butterfly.Client(patience=120)
    finally:
        up.terminate()
        up.wait()
        shutil.rmtree(directory)


def make_files(directory: Path, count: int, mean_size: int) -> list[Path]:
    directory.mkdir()
    for n in range(count):
        size = mean_size * (random.uniform(0.1, 1.9) if count > 1 else 1)
        with uproot.recreate(directory / str(n), compression=None) as file:
            tree = file.mktree("hits", {"x": "float64", "y": "float64"})
            for _ in range(baskets := int(size // 4e6) + 1):
                x, y = numpy.random.default_rng().random((2, int(size / baskets / 16)))
                tree.extend({"x": x, "y": y})
    return [directory / str(n) for n in range(count)]


def cpu_seconds() -> float:
    """Those of this process, and of its children that have ended. The cluster's are left out."""
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def sum_of_x(paths: list[str]) -> list[float]:
    sums = []
    for path in paths:
        with uproot.open(path) as file:
            sums.append(float(file["hits"]["x"].array(library="np").sum()))
    return sums


class Table:
    """Times the interfaces on one input."""

    client: butterfly.Client

    def __init__(self, options: argparse.Namespace, files: list[Path]) -> None:
        self.options, self.files, self.tools = options, files, options.tools
        self.out = files[0].parent.with_name("out")
        self.contents = [file.read_bytes() for file in files]
        self.label = f"{len(files)} x {sum(map(len, self.contents)) // len(files) // 1000} kB"

    def wants(self, name: str) -> bool:
        return re.search(self.options.only, name) is not None

    def time(self, name: str, work: Callable[[], Any], is_right: Callable[[Any], bool]) -> None:
        if not self.wants(name):
            return
        walls, cpus = [], []
        for _ in range(self.options.repeats):
            self.out.mkdir()
            began, cpu = time.monotonic(), cpu_seconds()
            answer = work()
            walls.append(time.monotonic() - began)
            cpus.append(cpu_seconds() - cpu)
            if not is_right(answer):
                raise SystemExit(f"{name} gave a wrong answer")
            shutil.rmtree(self.out)
        print(f"| {name} | {self.label} | {statistics.median(walls):.2f} ({max(walls):.2f}) | {statistics.median(cpus):.2f} |", flush=True)

    def send_by(self, *command: object) -> int:
        run = next(RUNS)
        call(*(run if word == "RUN" else word for word in command), *self.files, stderr=subprocess.DEVNULL)
        return run

    def send_by_python(self) -> int:
        run = next(RUNS)
        with self.client.sender("s000") as sender:
            for n, file in enumerate(self.files):
                sender.send(run, n, file.read_bytes(), block=True)
        return run

    def finish(self, run: int) -> None:
        """Ends a run that has one stream, and waits until the cluster is idle again."""
        self.client.start_run(run, streams=["s000"])
        self.client.end_run(run, len(self.files))
        self.client.wait(run)
        while not self.client.run(run).settled:
            time.sleep(0.05)

    def has_arrived(self, run: int) -> bool:
        self.finish(run)
        return [self.client.get(run, "s000", n) for n in range(len(self.files))] == self.contents

    def time_senders(self) -> None:
        senders = {
            "`butterfly send`": lambda: self.send_by(self.tools / "butterfly", "send", "RUN", "s000"),
            "Go, `Sender`": lambda: self.send_by(self.tools / "goclient", "send", "RUN"),
            "Python, `sender`": self.send_by_python,
            "C++, `Sender`": lambda: self.send_by(self.tools / "send", "RUN"),
        }
        for name, send in senders.items():
            if self.wants(name):
                with cluster(self.tools / "butterfly") as self.client:  # a new one, so that the frames do not fill the disk
                    self.time(name, send, self.has_arrived)

    def time_readers(self) -> None:
        self.finish(run := self.send_by_python())
        command, count, fs = self.tools / "butterfly", len(self.files), fsspec.filesystem("butterfly")
        directory = f"runs/{run}/streams/s000/frames"
        frames = [f"{directory}/{n}" for n in range(count)]

        def print_to_file(*words: object) -> None:
            with (self.out / "printed").open("wb") as file:
                call(*words, stdout=file)

        def is_printed(_: None) -> bool:
            return (self.out / "printed").read_bytes() == b"".join(self.contents)

        def are_copied(_: None) -> bool:
            copies = {int(file.name.rpartition(".")[2]): file.read_bytes() for file in self.out.rglob("*") if file.is_file()}
            return copies == dict(enumerate(self.contents))

        self.time("`butterfly get`", lambda: print_to_file(command, "get", run, "s000", f"0-{count - 1}"), is_printed)
        self.time("`butterfly get --dir`", lambda: call(command, "get", run, "s000", "--dir", self.out), are_copied)
        self.time("Go, `Get`", lambda: print_to_file(self.tools / "goclient", "get", run, count), is_printed)
        self.time("Python, `get`", lambda: [self.client.get(run, "s000", n) for n in range(count)], self.contents.__eq__)
        self.time("fsspec, `cat`", lambda: fs.cat(frames), dict(zip(frames, self.contents, strict=True)).__eq__)
        self.time("fsspec, `get` of a list", lambda: fs.get(frames, f"{self.out}/"), are_copied)
        self.time("fsspec, `get` of a directory", lambda: fs.get(directory, f"{self.out}/", recursive=True), are_copied)

        if max(map(len, self.contents)) <= LARGEST_OUTPUT:
            directory = f"runs/{run}/passes/prompt/streams/s000/frames"
        local, remote = [str(file) for file in self.files], [f"butterfly://{directory}/{n}" for n in range(count)]
        sums = sum_of_x(local)
        self.time("uproot, `butterfly://`", lambda: sum_of_x(remote), sums.__eq__)
        self.time("uproot, from a local disk", lambda: sum_of_x(local), sums.__eq__)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=540, help="how many small files there are")
    parser.add_argument("--small", type=int, default=30_000, help="their mean size in bytes")
    parser.add_argument("--large", type=int, default=250_000_000, help="the size of the large file, or 0 for none")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a regular expression for the rows to time")
    parser.add_argument("--tools", type=Path, help="a directory in which the built programs are kept")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        options.tools = (options.tools or scratch).resolve()
        build(options.tools)
        print("| Interface | Input | Seconds: median (worst) | The client's CPU seconds |\n|---|---|---|---|")
        for label, count, size in [("small", options.files, options.small), ("large", 1, options.large)]:
            if count and size:
                table = Table(options, make_files(scratch / label, count, size))
                with cluster(options.tools / "butterfly") as table.client:
                    table.time_readers()
                table.time_senders()


if __name__ == "__main__":
    main()
