"""Copying and opening many files through fsspec."""

import os
from pathlib import Path
from typing import Any

import fsspec
import numpy as np
import pytest
import uproot
from cluster import Cluster, data_of, take_run

import butterfly

RUN = 948
STREAMS = ["s000", "s001", "s002", "s003"]


@pytest.fixture(scope="module", autouse=True)
def run(cluster: Cluster) -> None:
    take_run(cluster.client(), RUN, 3)


@pytest.fixture
def fs(client: butterfly.Client) -> Any:
    return fsspec.filesystem("butterfly")


def files_in(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("form", ["paths", "patterns", "directories"])
def test_frames_of_many_streams_keep_their_directories(fs: Any, tmp_path: Path, form: str) -> None:
    sources = {
        "paths": fs.glob(f"runs/{RUN}/streams/*/frames/*"),
        "patterns": [f"butterfly://runs/{RUN}/streams/{stream}/frames/*" for stream in STREAMS],
        "directories": [f"runs/{RUN}/streams/{stream}" for stream in STREAMS],
    }[form]
    fs.get(sources, f"{tmp_path}/", recursive=form == "directories")
    assert files_in(tmp_path) == {f"{s}/frames/{n}": data_of(RUN, s, n) for s in STREAMS for n in range(3)}


def test_frames_with_different_names_lie_side_by_side(fs: Any, tmp_path: Path) -> None:
    fs.get([f"runs/{RUN}/streams/s000/frames/0", f"runs/{RUN}/streams/s001/frames/1"], tmp_path)
    assert files_in(tmp_path) == {"0": data_of(RUN, "s000", 0), "1": data_of(RUN, "s001", 1)}


def test_each_frame_goes_to_the_name_that_was_given_for_it(fs: Any, tmp_path: Path) -> None:
    sources = (f"runs/{RUN}/streams/s001/frames/0", f"runs/{RUN}/streams/s000/frames/0")
    fs.get(sources, (tmp_path / "a", tmp_path / "b"))
    assert files_in(tmp_path) == {"a": data_of(RUN, "s001", 0), "b": data_of(RUN, "s000", 0)}


def test_a_copy_that_would_be_short_is_refused(fs: Any, tmp_path: Path) -> None:
    sources = [f"runs/{RUN}/streams/{stream}/frames/0" for stream in STREAMS[:2]]
    for targets in ([f"{tmp_path}/0", f"{tmp_path}/./0"], [f"{tmp_path}/0"]):
        with pytest.raises(ValueError, match="2 files need 2 different names"):
            fs.get(sources, targets)
    for directories in (f"runs/{RUN}/streams", f"runs/{RUN}/streams/*", [f"runs/{RUN}/streams/s000"]):
        with pytest.raises(IsADirectoryError, match="recursive=True"):
            fs.get(directories, f"{tmp_path}/")
    assert files_in(tmp_path) == {}


@pytest.mark.parametrize("pattern", ["**", "**/*"])
def test_a_pattern_may_match_directories_with_all_that_they_hold(fs: Any, tmp_path: Path, pattern: str) -> None:
    fs.get(f"runs/{RUN}/streams/{pattern}", f"{tmp_path}/")
    assert files_in(tmp_path) == {f"{s}/frames/{n}": data_of(RUN, s, n) for s in STREAMS for n in range(3)}


@pytest.mark.parametrize("absent", ["s009", "s001/frames/99"])
def test_a_recursive_copy_passes_over_no_absent_path(fs: Any, tmp_path: Path, absent: str) -> None:
    with pytest.raises(FileNotFoundError, match=absent):
        fs.get([f"runs/{RUN}/streams/s000", f"runs/{RUN}/streams/{absent}"], tmp_path, recursive=True)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("pattern", ["*/frames/*", "*"])
def test_a_copy_through_a_cache_gives_every_file(fs: Any, tmp_path: Path, cache: str, pattern: str) -> None:
    cached = fsspec.filesystem(cache, fs=fs, cache_storage=f"{tmp_path}/cache")
    cached.get(fs.glob(f"runs/{RUN}/streams/{pattern}"), f"{tmp_path}/out/", recursive=pattern == "*")
    assert files_in(tmp_path / "out") == {f"{s}/frames/{n}": data_of(RUN, s, n) for s in STREAMS for n in range(3)}


def test_a_copy_through_a_cache_goes_to_the_names_that_it_is_given(fs: Any, tmp_path: Path) -> None:
    cached = fsspec.filesystem("simplecache", fs=fs, cache_storage=f"{tmp_path}/cache")
    cached.get(fs.expand_path([f"runs/{RUN}/streams/*/frames/0"]), [f"{tmp_path}/out/{s}/0" for s in STREAMS])
    assert files_in(tmp_path / "out") == {f"{s}/0": data_of(RUN, s, 0) for s in STREAMS}


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_a_cache_that_goes_by_names_is_refused(fs: Any, tmp_path: Path, cache: str) -> None:
    cached = fsspec.filesystem(cache, fs=fs, cache_storage=str(tmp_path), same_names=True)
    for read in (cached.open, cached.cat):
        with pytest.raises(ValueError, match="same_names"):
            read(f"runs/{RUN}/streams/s000/frames/0")


def test_closed_files_hold_no_sockets(client: butterfly.Client, tmp_path: Path) -> None:
    with uproot.recreate(tmp_path / "hits.root") as file:
        file.mktree("hits", {"energy": np.ones(10)})
    client.send(965, "s000", 0, (tmp_path / "hits.root").read_bytes())
    before, closed = len(os.listdir("/dev/fd")), []
    for _ in range(40):
        with uproot.open("butterfly://runs/965/streams/s000/frames/0") as file:
            assert file["hits/energy"].array(library="np").sum() == 10
        closed.append(file)  # as uproot.concatenate does
    assert len(os.listdir("/dev/fd")) - before < 20  # a socket for each keeper and store, not for each file
