"""Nodes fail, and answers are damaged on their way. Each test but the last leaves the cluster as it found it."""

import io
import itertools
import warnings
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
import urllib3
from cluster import data_of, take_run, until

import butterfly
from butterfly.client import path_of

FRAMES = "runs/1/streams/*/frames/*"


@pytest.fixture(scope="module")
def cluster(own_cluster):
    take_run(own_cluster.client(), 1, 3)
    own_cluster.command("wait", 1)
    return own_cluster


def tamper(monkeypatch, change):
    """Passes the body of every successful answer through `change`, as a bad network card or proxy might."""
    stream = urllib3.HTTPResponse.stream
    monkeypatch.setattr(urllib3.HTTPResponse, "stream", lambda answer, *args: change(answer, b"".join(stream(answer, *args))))


def is_file(answer):
    return "Butterfly-Checksum" in answer.headers


def test_damaged_bytes_are_never_returned(client, monkeypatch, tmp_path):
    tamper(monkeypatch, lambda answer, body: [b"X" + body[1:] if is_file(answer) else body])
    fs = fsspec.filesystem("butterfly")
    for path in ("runs/1/streams/s000/frames/0", "runs/1/passes/prompt/streams/s000/frames/0"):
        for read in (client.read, fs.cat, lambda path: fs.open(path).read(), lambda path: fs.get(path, str(tmp_path / "copy"))):
            with pytest.raises(butterfly.ChecksumError):
                read(path)
    assert not list(tmp_path.iterdir())


def test_no_listing_of_results_passes_for_whole_without_the_ledger(cluster):
    client, fs = cluster.client(patience=0), fsspec.filesystem("butterfly", connect=cluster.connect, patience=0)
    cluster.pause(cluster.nodes(role="ledger"))
    try:
        with pytest.raises(butterfly.BehindError):
            client.passes(1)
        until(lambda: all(has_lost_the_ledger(cluster, keeper) for keepers in cluster.info["sites"].values() for keeper in keepers))
        for listing in (
            client.runs,
            lambda: client.manifest(1),
            lambda: client.get_pass(1),
            lambda: list(client.results(1)),
            lambda: fs.glob("runs/1/passes/*"),
            lambda: fs.glob("runs/1/passes/prompt/streams/*/frames/*"),
        ):
            with pytest.raises(butterfly.BehindError):
                listing()
        assert len(fsspec.filesystem("butterfly", connect=cluster.connect).glob("runs/*/streams/*/frames/*")) == 12
    finally:
        cluster.resume()
    cluster.command("wait", 1)


def ask(cluster, url):
    headers = {"Authorization": f"Bearer {cluster.info['token']}"}
    return urllib3.PoolManager(ca_certs=cluster.info["ca"]).request("GET", url, headers=headers)


def has_lost_the_ledger(cluster, keeper):
    return ask(cluster, f"{keeper}/v1/runs/1?passes=true").json().get("passes_stale")


def test_a_site_that_is_cut_off_is_read_only_if_the_other_cannot_be(cluster, monkeypatch) -> None:
    cut_off, served, urlopen = list(cluster.info["sites"]["corbel"]), [], urllib3.PoolManager.urlopen

    def refuse(pool, method: str, url: str, **options):
        if url.startswith(tuple(cut_off)):
            if url.endswith("?connected=true"):
                return urllib3.HTTPResponse(io.BytesIO(b"{}"), status=412, preload_content=False)
            served.append(url)
        return urlopen(pool, method, url, **options)

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", refuse)
    frame = cluster.client().read("runs/1/streams/s000/frames/0")
    assert not served
    cut_off += cluster.info["sites"]["ridgeway"]
    assert cluster.client().read("runs/1/streams/s000/frames/0") == frame
    assert served


def test_a_site_that_may_be_behind_does_not_answer_for_both(cluster, monkeypatch):
    behind, urlopen = list(cluster.info["sites"]["corbel"]), urllib3.PoolManager.urlopen

    def mark(pool, method, url, **options):
        answer = urlopen(pool, method, url, **options)
        if url.startswith(tuple(behind)):
            answer.headers["Butterfly-Behind"] = "it is cut off"
        return answer

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", mark)
    assert cluster.client(site="corbel").catalog(1).site == "ridgeway"
    with pytest.raises(butterfly.NotFoundError):
        cluster.client(patience=0).get_pass(1, "typo")
    behind += cluster.info["sites"]["ridgeway"]
    client, fs = cluster.client(patience=0), fsspec.filesystem("butterfly", connect=cluster.connect, patience=0)
    with pytest.warns(butterfly.GapWarning, match="as of"):
        assert client.catalog(1).streams
    for listing in (lambda: client.frames(1, "s000"), lambda: client.bundles(1), lambda: fs.glob("runs/*"), lambda: fs.glob(FRAMES)):
        with pytest.raises(butterfly.BehindError), warnings.catch_warnings(action="ignore"):
            listing()


def test_patience_is_spent_once_on_outputs_that_nobody_can_confirm(cluster, monkeypatch):
    urlopen, waits = urllib3.PoolManager.urlopen, []

    def mark(pool, method, url, **options):
        answer = urlopen(pool, method, url, **options)
        if "/result?" in url:
            answer.headers["Butterfly-Behind"] = "it cannot reach the ledger"
        return answer

    def give_up(_, error):
        waits.append(error)
        raise error

    client = cluster.client()
    client.wait(1)
    for outage in (1, 2):
        with monkeypatch.context() as patch:
            patch.setattr(urllib3.PoolManager, "urlopen", mark)
            patch.setattr(butterfly.connection.Backoff, "wait", give_up)
            for stream in client.streams:
                with pytest.warns(butterfly.GapWarning, match="cannot tell whether"):
                    assert client.get(1, stream, 0, "prompt")
        assert len(waits) == outage
        with warnings.catch_warnings(action="error", category=butterfly.GapWarning):
            assert client.get(1, "s000", 0, "prompt")


def test_a_run_is_ended_at_a_site_that_is_connected(cluster, client, monkeypatch):
    corbel, urlopen, asked = tuple(cluster.info["sites"]["corbel"]), urllib3.PoolManager.urlopen, []
    frames = client.run(1).frames

    def cut_corbel_off(pool, method, url, **options):
        asked.append(url)
        if url.startswith(corbel) and "connected=true" in url:
            return urllib3.HTTPResponse(io.BytesIO(b"it is cut off"), status=503, preload_content=False)
        return urlopen(pool, method, url, **options)

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", cut_corbel_off)
    cluster.client().end_run(1, frames)
    assert not asked[-1].startswith(corbel)


def test_a_provisional_replacement_is_not_given_for_the_output(client, monkeypatch):
    stand_in = b'{"replaced_in":"prompt","provisional":true,"stream"'
    tamper(monkeypatch, lambda answer, body: [body if is_file(answer) else body.replace(b'{"stream"', stand_in)])
    with pytest.raises(butterfly.IncompleteError, match="out of reach"):
        client.get(1, "s000", 0, "prompt")


def test_answers_that_break_off_are_resumed(client, monkeypatch):
    results = list(client.results(1))

    def break_off(answer, body):
        if answer.headers["Content-Type"] == "application/json" or len(body) <= 1000:
            yield body
        else:
            yield body[:1000]
            raise urllib3.exceptions.ProtocolError("the connection broke")

    tamper(monkeypatch, break_off)
    assert client.get(1, "s000", 0) == data_of(1, "s000", 0)
    assert fsspec.filesystem("butterfly").cat_file("runs/1/streams/s000/frames/0", 7, 5000) == data_of(1, "s000", 0)[7:5000]
    assert list(client.results(1)) == list(client.follow(1)) == results


def test_a_listing_that_ends_early_in_good_order_is_an_error(cluster, monkeypatch):
    tamper(monkeypatch, lambda answer, body: [b"" if answer.headers["Content-Type"] == "application/jsonl" else body])
    fs = fsspec.filesystem("butterfly", connect=cluster.connect, patience=0.2)
    for pattern in (FRAMES, "runs/1/passes/prompt/streams/*/frames/*"):
        with pytest.raises(butterfly.IncompleteError):
            fs.glob(pattern)


def test_a_listing_is_whole_or_an_error_while_stores_are_down(cluster):
    fs = fsspec.filesystem("butterfly", connect=cluster.connect, site="corbel", patience=120)
    whole = fs.glob(FRAMES)
    cluster.kill(cluster.nodes("corbel", "store"))
    assert fs.glob(FRAMES) == whole and len(whole) == 12
    assert fs.cat("runs/1/streams/s001/frames/2") == data_of(1, "s001", 2)
    cluster.kill(cluster.nodes("ridgeway", "store"))
    with pytest.raises((butterfly.IncompleteError, butterfly.UnreachableError)):
        fsspec.filesystem("butterfly", connect=cluster.connect, patience=0.2).glob(FRAMES)
    cluster.restart(cluster.nodes(role="store"))
    assert fs.glob(FRAMES) == whole


def test_a_frame_is_sent_again_until_its_buffer_is_back(cluster, client):
    cluster.kill(cluster.nodes(role="buffer"))
    with pytest.raises(butterfly.UnreachableError):
        cluster.client(patience=0.2).send(2, "s000", 0, b"frame")
    with ThreadPoolExecutor() as threads:
        sending = threads.submit(client.send, 2, "s000", 0, b"frame")
        cluster.restart(cluster.nodes(role="buffer"))
        sending.result()
    assert client.get(2, "s000", 0) == b"frame"


def test_a_keeper_that_hangs_is_given_up(cluster, monkeypatch):
    monkeypatch.setattr(butterfly.connection, "CONNECT_TIMEOUT", 0.5)
    cluster.pause(cluster.nodes("corbel", "keeper"))
    assert cluster.client(site="corbel").catalog(1).site == "ridgeway"
    cluster.resume()


def is_at_ridgeway(cluster, path):
    return ask(cluster, f"{cluster.info['sites']['ridgeway'][0]}/v1/{path}?local=true").status == 200


def test_a_follower_gets_each_result_once_although_its_site_dies(cluster):
    until(lambda: cluster.client(site="corbel").catalog(1).site == "corbel")
    client = cluster.client(site="corbel")

    def send(frames):
        for stream, frame in itertools.product(client.streams, frames):
            client.send(3, stream, frame, data_of(3, stream, frame))

    client.start_run(3)
    send(range(2))
    follower = client.follow(3)
    results = list(itertools.islice(follower, 8))
    # An output that only the dead site had would be made again after store_grace, which is ten minutes.
    until(lambda: all(is_at_ridgeway(cluster, path_of(3, r.stream, r.frame, "prompt")) for r in results))
    cluster.kill(cluster.nodes("corbel"))
    send(range(2, 4))
    client.end_run(3, 4)
    results += follower
    assert sorted((r.stream, r.frame) for r in results) == list(itertools.product(client.streams, range(4)))
    assert client.get(3, "s003", 3, "prompt") == data_of(3, "s003", 3)

    cluster.kill(cluster.nodes("ridgeway", "keeper"))
    fs = fsspec.filesystem("butterfly", connect=cluster.connect, patience=0.2)
    for ask in (fs.glob, fs.find, fs.exists, fs.isfile, fs.isdir):
        with pytest.raises(butterfly.UnreachableError):
            ask("runs/1/streams")
