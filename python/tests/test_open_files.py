"""What an open file remembers, and what it costs."""

import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import fsspec
import numpy
import pytest
import uproot
import urllib3
from cluster import Cluster, until

import butterfly
from butterfly import opened
from butterfly.parallel import READS_AT_ONCE, in_parallel

FRAMES = "runs/1/streams/s000/frames"
SIZES = [0, 1, opened.READ_AT_OPENING - 1, opened.READ_AT_OPENING, opened.READ_AT_OPENING + 1, 3_000_000]
DATA = [os.urandom(size) for size in SIZES]


@pytest.fixture(scope="module")
def cluster(own_cluster: Cluster) -> Cluster:
    take(own_cluster.client(), 1, DATA)
    return own_cluster


def take(client: butterfly.Client, run: int, frames: list[bytes]) -> None:
    client.start_run(run, streams=["s000"])
    for n, data in enumerate(frames):
        client.send(run, "s000", n, data)
    client.end_run(run, len(frames))
    client.wait(run)
    until(lambda: client.run(run).settled)


def take_root_file(client: butterfly.Client, run: int, path: Path) -> Any:
    with uproot.recreate(path) as file:
        file.mktree("hits", {"x": (x := numpy.random.default_rng().random(1000))})
    take(client, run, [path.read_bytes()])
    return x


@pytest.fixture
def answered(monkeypatch: pytest.MonkeyPatch) -> list[str]:
    """The addresses of the requests that have succeeded at a keeper or a store."""
    addresses, urlopen = [], urllib3.PoolManager.urlopen

    def note(pool: Any, method: str, url: str, **options: Any) -> Any:
        answer = urlopen(pool, method, url, **options)
        if answer.status < 300 and "Butterfly-Behind" not in answer.headers:
            addresses.append(url)
        return answer

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", note)
    return addresses


@pytest.mark.parametrize("directory", [FRAMES, "runs/1/passes/prompt/streams/s000/frames"])
def test_an_open_file_gives_every_range(client: butterfly.Client, directory: str) -> None:
    for n, data in enumerate(DATA):
        with fsspec.filesystem("butterfly").open(f"{directory}/{n}", cache_type="none") as file:
            for forgotten in (False, True):
                if forgotten:
                    opened._beginnings.clear()
                for start, length in [(0, 1), (0, 1 << 30), (opened.READ_AT_OPENING - 2, 2), (opened.READ_AT_OPENING - 2, 3)]:
                    file.seek(start)
                    assert (file.size, file.read(length)) == (len(data), data[start : start + length])


def test_uproot_fetches_a_small_file_once(client: butterfly.Client, answered: list[str], tmp_path: Path) -> None:
    x = take_root_file(client, 2, tmp_path / "hits.root")
    answered.clear()
    with uproot.open("butterfly://runs/2/passes/prompt/streams/s000/frames/0") as file:
        assert (file["hits/x"].array(library="np") == x).all()
    assert [sum(word in url for url in answered) for word in ("/result", "ticket=")] == [1, 1]


def test_nothing_of_a_deleted_run_is_remembered(cluster: Cluster, client: butterfly.Client, tmp_path: Path) -> None:
    take_root_file(client, 3, tmp_path / "hits.root")
    url = "butterfly://runs/3/streams/s000/frames/0"
    filesystems = [fsspec.filesystem("butterfly"), fsspec.core.url_to_fs(url)[0], fsspec.open(url).fs]
    reads = [lambda fs=fs: fs.cat_file(url, 0, 4) for fs in filesystems]
    reads += [lambda: filesystems[0].open(url).read(4), lambda: uproot.open(url).file.source.chunk(0, 4).raw_data.tobytes()]
    assert [read() for read in reads] == [b"root"] * 5
    cluster.command("run", "delete", 3, "--force")
    for site in cluster.info["sites"].values():
        for keeper in site:
            until(lambda keeper=keeper: is_gone(client, f"{keeper}/v1/{url.removeprefix('butterfly://')}"))
    for read in reads:
        with pytest.raises(butterfly.StatusError):
            read()


def is_gone(client: butterfly.Client, url: str) -> bool:
    try:
        client._connection.request("HEAD", url).drain_conn()
    except butterfly.Error as error:
        return isinstance(error, butterfly.StatusError)
    return False


def test_damaged_bytes_are_neither_read_nor_copied(client: butterfly.Client, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    def damaged(answer: Any) -> Iterator[bytes]:
        return (bytes([chunk[0] ^ 1]) + chunk[1:] for chunk in butterfly.connection.chunks(answer))

    monkeypatch.setattr(butterfly.client, "chunks", damaged)
    fs = fsspec.filesystem("butterfly")
    with pytest.raises(butterfly.ChecksumError):
        fs.open(f"{FRAMES}/2")
    with pytest.raises(butterfly.ChecksumError):
        fs.get([f"{FRAMES}/{n}" for n in range(1, 6)], f"{tmp_path}/")
    assert not list(tmp_path.iterdir())


def test_cat_treats_errors_as_it_is_told(client: butterfly.Client) -> None:
    fs, there, absent = fsspec.filesystem("butterfly"), f"{FRAMES}/1", f"{FRAMES}/99"
    assert fs.cat([there, absent], on_error="omit") == {there: DATA[1]}
    assert isinstance(fs.cat([there, absent], on_error="return")[absent], FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        fs.cat([there, absent])


def test_work_is_done_at_once_and_the_earliest_error_is_raised() -> None:
    together, begun = threading.Barrier(READS_AT_ONCE, timeout=120), []

    def fail(n: int) -> None:
        begun.append(n)
        together.wait()
        raise KeyError(n)

    assert in_parallel(str, range(100)) == list(map(str, range(100)))
    with pytest.raises(KeyError, match="0"):
        in_parallel(fail, range(100))
    assert sorted(begun) == list(range(READS_AT_ONCE))


def test_uproots_files_share_what_they_learn_of_keepers(client: butterfly.Client, tmp_path: Path) -> None:
    take_root_file(client, 4, tmp_path / "hits.root")
    first, second = (uproot.open("butterfly://runs/4/streams/s000/frames/0").file.source._fs.client for _ in range(2))
    first._connection.shun("https://silent")
    assert "https://silent" in second._connection._shunned_until
    assert "https://silent" not in fsspec.filesystem("butterfly").client._connection._shunned_until
