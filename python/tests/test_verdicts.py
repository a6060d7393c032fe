"""Every reader goes by the keeper's verdict on a result."""

import subprocess
from pathlib import Path

import fsspec
import msgspec
import pytest
import urllib3
from cluster import Cluster, take_run, until

import butterfly


@pytest.fixture(scope="module")
def cluster(own_cluster: Cluster) -> Cluster:
    """Its program leaves one file, which is named after the number of its inputs."""
    program = {"command": ["sh", "-c", 'echo > $BUTTERFLY_OUTPUT_DIR/$(grep -vc missing "${BUTTERFLY_INPUTS}")']}
    own_cluster.reconfigure(lambda config: config["programs"].update(prompt=program))
    take_run(own_cluster.client(), 1, 2, span=2, parameters={"cuts": "pt > 5\neta < 2"})
    return own_cluster


def status(cluster: Cluster, line: str) -> int:
    return subprocess.run([cluster.binary, *line.split(), "--connect", cluster.connect], check=False).returncode


def plain_get(cluster: Cluster, path: str) -> int:
    url, headers = f"{cluster.info['sites']['corbel'][0]}/v1/{path}", {"Authorization": f"Bearer {cluster.info['token']}"}
    return urllib3.PoolManager(ca_certs=cluster.info["ca"]).request("GET", url, headers=headers, redirect=False).status


def test_a_parameter_is_shown_whole(cluster: Cluster) -> None:
    """Bug 3031."""
    for line in ("provenance 1 prompt s000 0", "pass show 1 prompt"):
        assert rb'cuts="pt > 5\neta < 2"' in cluster.command(*line.split())


def test_a_tag_hides_no_mistyped_run(cluster: Cluster, client: butterfly.Client) -> None:
    """Bug 3030."""
    client.tag(1, "good")
    assert (status(cluster, "wait 1 --tag good"), status(cluster, "wait 1,22 --tag good")) == (0, 4)


def test_a_local_copy_has_the_files(cluster: Cluster, tmp_path: Path) -> None:
    """Bug 3029."""
    until(lambda: status(cluster, f"get 1 s000 --pass prompt --site corbel --local --dir {tmp_path}") == 0)
    assert [path.name for path in tmp_path.glob("*.files/*")] == ["2"]


def test_a_plain_listing_of_no_run_is_refused(cluster: Cluster) -> None:
    """Bug 3102."""
    for path in ("runs/77/streams/s000/frames", "runs/77/passes/prompt/results", "runs/1/streams/typo/frames"):
        assert until(lambda path=path: {plain_get(cluster, path)} - {503}) == {404}


def test_a_tasks_files_are_its_replacements(cluster: Cluster, client: butterfly.Client) -> None:
    """Bug 3025."""
    take_run(client, 2, 2, leave_out=[("s000", 1)], span=2)
    client.send(2, "s000", 1, b"late")
    redo = until(lambda: client.result(2, "s000", 0).redo)
    until(lambda: status(cluster, redo.removeprefix("butterfly ").replace("NEW-PASS", "again")) == 0)
    until(lambda: client.result(2, "s000", 0).replaced_in)
    assert [file.name for file in client.output_files(2, "s000", 0)] == ["2"]
    with pytest.warns(butterfly.GapWarning, match="again"):
        fsspec.filesystem("butterfly").ls("runs/2/passes/prompt/streams/s000/files/0")


def test_every_reader_has_a_doubt_until_it_is_accepted(cluster: Cluster, client: butterfly.Client, tmp_path: Path) -> None:
    """Bugs 2219, 2221 and 2222."""
    take_run(client, 3, 2, span=2)
    take_run(client, 4, 2, span=2, files={"gains": "runs/3/passes/prompt/streams/s000/frames/0"})
    for stream in client.streams:
        with pytest.raises(butterfly.StatusError):
            client.send(3, stream, 0, b"another run's")
    fs, path = fsspec.filesystem("butterfly"), "runs/4/passes/prompt/streams/s000/frames/0"
    fs.client = client
    lines = ["get 4 s000 0 --pass prompt", f"file get {path}", f"export 4 {tmp_path}/manifest.csv"]
    reads = [lambda: client.get(4, "s000", 0, "prompt"), lambda: client.manifest(4), lambda: fs.cat(path), lambda: fs.glob(path + "*")]
    until(lambda: client.result(4, "s000", 0).doubt and plain_get(cluster, path) == 409, 60)
    until(lambda: all(status(cluster, line) == 3 for line in lines))
    for read in reads:
        with pytest.warns(butterfly.GapWarning, match="accept-doubt"):
            read()
    cluster.command("pass", "accept-doubt", 4, "prompt")
    until(lambda: not client.result(4, "s000", 0).doubt and plain_get(cluster, path) == 307)
    until(lambda: all(status(cluster, line) == 0 for line in lines))
    for read in reads:
        read()  # a warning is an error here


def test_a_follower_must_have_been_given_the_last_replacement(client: butterfly.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 3026."""
    first, second = (msgspec.structs.replace(client.result(1, "s000", 0), replaced_in=name) for name in ("first", "second"))
    monkeypatch.setattr(client, "_follow", lambda *_: [first])
    monkeypatch.setattr(client, "_check_whole", lambda _: [second])
    with pytest.raises(butterfly.IncompleteError, match="second"):
        list(client.follow(1))


def test_a_joined_streams_start_is_no_gap(client: butterfly.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 3033."""
    part = butterfly.StreamCatalog("s000", 2, 0, 2, [butterfly.Gap(0, 1, "not_in_run")], [])
    catalog, last = msgspec.structs.replace(client.catalog(1), streams=[part]), client.frames(1, "s000")[1]
    monkeypatch.setattr(client, "catalog", lambda _: catalog)
    monkeypatch.setattr(client, "_describe_frames", lambda *_: {1: last})
    assert client.frames(1, "s000") == [last]  # a warning is an error here
