import io
import multiprocessing
import pickle
import re
import resource

import fsspec
import numpy as np
import pyarrow.parquet
import pytest
import uproot
from cluster import REPOSITORY, data_of, take_run, until

import butterfly


@pytest.fixture(scope="module", autouse=True)
def runs(cluster):
    """Run 1 is whole, and run 2 has lost a frame."""
    take_run(cluster.client(), 1, 3)
    take_run(cluster.client(), 2, 3, leave_out=[("s001", 1)])


@pytest.fixture
def fs(client):
    return fsspec.filesystem("butterfly")


def test_what_was_sent_is_listed_and_read(client):
    assert {1, 2} <= {run.run for run in client.runs()}
    assert [(f.frame, f.size) for f in client.frames(1, "s002")] == [(n, len(data_of(1, "s002", n))) for n in range(3)]
    assert client.get(1, "s002", 1) == client.get(1, "s002", 1, "prompt") == data_of(1, "s002", 1)


def test_a_frame_can_be_sent_again_but_not_changed(client):
    client.send(1, "s000", 0, data_of(1, "s000", 0))
    client.send(3, "s000", 0, b"")
    assert client.get(3, "s000", 0) == b""
    with pytest.raises(butterfly.StatusError) as error:
        client.send(3, "s000", 0, b"other bytes")
    assert error.value.status == 409


def test_results_resume_behind_a_cursor(client):
    results = list(client.results(1))
    assert sorted((r.stream, r.frame) for r in results) == [(stream, n) for stream in client.streams for n in range(3)]
    assert list(client.results(1, after=results[4].cursor)) == results[5:]


def test_a_pass_over_a_part_of_a_run(client):
    client.begin_pass(1, "part", streams=["s001"], frames=np.array([2, 0]))
    assert sorted((r.stream, r.frame) for r in client.follow(1, "part")) == [("s001", 0), ("s001", 2)]
    with pytest.raises(ValueError, match="no frame"):
        client.begin_pass(1, "none", frames=[])


def test_following_a_cancelled_pass_is_an_error(client):
    client.start_run(4)
    client.begin_pass(4, "doomed")
    assert client.control_pass(4, "doomed", "cancel").state == "cancelled"
    with pytest.raises(butterfly.IncompleteError, match="cancelled"):
        client.wait(4, "doomed")


def test_what_does_not_exist_is_an_error_and_not_an_empty_list(client, fs):
    for listing in (lambda: client.frames(99, "s000"), lambda: client.frames(1, "typo"), lambda: list(client.results(99))):
        with pytest.raises(butterfly.NotFoundError):
            listing()
    for path in ("runs/99", "runs/1/streams/typo/frames", "runs/1/passes/typo/streams", "runs/1/passes/prompt/streams/typo", "typo"):
        with pytest.raises(FileNotFoundError):
            fs.ls(path)
        assert not fs.exists(path)


def test_the_token_is_discovered(cluster, client, monkeypatch):
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(cluster.directory / "secrets/tokens/physicist"))
    assert butterfly.Client().run(1).ended
    with pytest.raises(butterfly.StatusError, match="403"):
        butterfly.Client().send(1, "s000", 0, b"")
    monkeypatch.setenv("BEARER_TOKEN", "wrong")
    with pytest.raises(butterfly.StatusError, match="401"):
        fsspec.filesystem("butterfly").glob("runs/1/streams/*/frames/*")


def test_a_listing_says_what_it_lacks(client, fs):
    with pytest.warns(butterfly.GapWarning, match="s001 of run 2 is listed without frames 1,"):
        assert len(fs.glob("runs/2/streams/*/frames/*")) == 11
    with pytest.warns(butterfly.GapWarning, match="1 lost"):
        assert len(fs.glob("runs/2/passes/prompt/streams/*/frames/*")) == 11
    client.send(5, "s000", 0, b"first")
    until(lambda: 5 in [run.run for run in client.runs() if run.known])
    with pytest.warns(butterfly.GapWarning, match="has not ended"):
        assert [f.frame for f in client.frames(5, "s000")] == [0]


def test_frames_beyond_a_runs_end_are_not_left_out_unsaid(cluster, client):
    take_run(client, 16, 3)
    cluster.command("run", "end", 16, "--frames", 2, "--force")
    for site in cluster.info["sites"]:
        at_site = cluster.client(site=site)
        until(lambda at_site=at_site: (run := at_site.run(16)).frames == 2 and run.settled)
    with pytest.warns(butterfly.GapWarning, match="without frames 2, which were sent beyond"):
        assert [f.frame for f in client.frames(16, "s000")] == [0, 1]


def test_outputs_do_not_hide_that_a_run_was_ended_too_soon(cluster, client, fs):
    take_run(client, 36, 3)
    client.begin_pass(36, "all", program="plain", groups={"all": ["s000"]}, span=0)
    client.wait(36, "all")
    (path,) = fs.glob("runs/36/passes/all/streams/*/frames/*")
    cluster.command("run", "end", 36, "--frames", 2, "--force")
    for site in cluster.info["sites"]:
        until(lambda site=site: cluster.client(site=site).run(36).beyond_end)
    for listing in (lambda: fs.glob("runs/36/passes/prompt/streams/*/frames/*"), lambda: client.manifest(36)):
        with pytest.warns(butterfly.GapWarning) as warned:
            listing()
        assert any("beyond the end" in str(w.message) for w in warned)
    for read in (lambda: fs.cat_file(path, 1, 2), lambda: client.read(path)):
        with pytest.warns(butterfly.GapWarning, match="is incomplete"):
            read()
    with pytest.raises(butterfly.NotFoundError):
        fs.find("runs/36/passes/mistyped")
    assert fs.glob("runs/36/passes/mistyped/**") == []


def test_a_write_that_fails_leaves_nothing_in_the_cache(client, tmp_path):
    def read():
        with fsspec.open("simplecache::butterfly://runs/1/streams/s000/frames/0", simplecache={"cache_storage": str(tmp_path)}) as file:
            return file.read()

    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (3, limits[1]))  # as a quota does
    try:
        with pytest.raises(OSError, match="too large"):
            read()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert not list(tmp_path.iterdir())
    assert read() == data_of(1, "s000", 0)


def test_an_incomplete_result_does_not_pass_for_whole(cluster, client, fs):
    take_run(client, 17, 3)
    client.begin_pass(17, "all", program="plain", groups={"all": ["s000"]}, span=0)
    client.wait(17, "all")
    cursor = list(client.follow(17))[-1].cursor
    (path,) = fs.glob("runs/17/passes/all/streams/*/frames/*")
    cluster.command("run", "end", 17, "--frames", 2, "--force")
    for site in cluster.info["sites"]:
        until(lambda site=site: cluster.client(site=site).run(17).frames == 2)

    for read in (lambda: client.wait(17, "all"), lambda: list(client.follow(17, "all"))):
        with pytest.raises(butterfly.IncompleteError, match="--redoes all"):
            read()
    with pytest.raises(butterfly.IncompleteError, match="end has been changed"):
        list(client.follow(17, after=cursor))
    listing = "runs/17/passes/all/streams/all/frames"
    for read in (lambda: fs.ls(listing), lambda: fs.cat(path), lambda: fs.open(path), lambda: client.get(17, "all", 0, "all")):
        with pytest.warns(butterfly.GapWarning):
            read()
    with pytest.warns(butterfly.GapWarning, match="await a redo"):
        assert "incomplete" in client.manifest(17)["state"].to_pylist()

    cluster.command("reprocess", 17, "again", "--redoes", "all")
    client.wait(17, "again")
    until(lambda: client.result(17, "all", 0, "all").replaced_in)
    assert client.wait(17, "all").complete
    assert client.get(17, "all", 0, "all") == client.get(17, "all", 0, "again")


def test_a_glob_lists_only_what_can_match(fs):
    assert len(fs.glob("runs/[12]/streams/s000/frames/*")) == 6  # and no warning about the other stream's lost frame
    with pytest.warns(butterfly.GapWarning):
        assert len(fs.glob("runs/2/streams/*/frames/1")) == 3
    for pattern in ("runs/1/*", "runs/1/streams/*/", "runs/1/*/*/frames/[02]", "runs/1/streams/**/1", "runs/99/*", "runs/1/*/typo/*"):
        assert fs.glob(pattern, detail=True) == fsspec.AbstractFileSystem.glob(fs, pattern, detail=True)


def test_the_manifest_is_the_one_that_export_writes(cluster, client, tmp_path):
    client.begin_pass(2, "slices", program="plain", groups={"all": ["*"]}, span=2, parameters={"a": "1"}, files={"b": client.upload(b"")})
    for name in ("prompt", "slices"):
        cluster.command("wait", 2, "--pass", name)
    cluster.command("export", 2, tmp_path / "run.parquet")
    exported, manifest = pyarrow.parquet.read_table(tmp_path / "run.parquet"), client.manifest(2)
    assert manifest.sort_by("name").to_pylist() == exported.sort_by("name").to_pylist()
    assert manifest.schema.equals(exported.schema)
    assert sorted(manifest["state"].to_pylist()) == ["lost"] + ["ok"] * 13 + ["saved"] * 11


def test_bundles_are_listed(client):
    assert [(bundle.stream, bundle.start, bundle.stop) for bundle in client.bundles(1)] == [(stream, 0, 3) for stream in client.streams]


def test_the_tree(fs, tmp_path):
    assert fs.ls("butterfly://", detail=False) == ["runs"]
    assert fs.ls("runs/1", detail=False) == ["runs/1/passes", "runs/1/streams"]
    assert fs.glob("butterfly://runs/1/streams/s00[01]/frames/2") == ["runs/1/streams/s000/frames/2", "runs/1/streams/s001/frames/2"]
    assert len(fs.find("runs/1/passes/prompt")) == 12
    for directory in ("runs/1/streams/s003/frames", "runs/1/passes/prompt/streams/s003/frames"):
        assert fs.ls(directory)[1] == fs.info(f"{directory}/1")
    fs.get("runs/1/streams", str(tmp_path / "copy"), recursive=True)
    assert (tmp_path / "copy/s003/frames/2").read_bytes() == data_of(1, "s003", 2)
    with pytest.raises(PermissionError):
        fs.open("runs/1/streams/s000/frames/0", "wb")


def test_ranges(fs):
    path, data = "runs/1/streams/s000/frames/1", data_of(1, "s000", 1)
    for start, end in [(None, None), (0, 1), (5, 20), (-7, None), (None, -3), (8, 8), (20, 5), (8000, 10**6), (10**6, None)]:
        assert fs.cat_file(path, start, end) == data[start:end]
    with fsspec.open(f"butterfly://{path}", block_size=100) as file:
        file.seek(-10, io.SEEK_END)
        assert file.read() == data[-10:]
    with pytest.raises(FileNotFoundError):
        fs.cat_ranges(["runs/1/streams/s000/frames/7"], [1], [2])


def test_uproot_opens_a_frame(client, tmp_path):
    energy = np.random.default_rng(1).random(200_000)
    with uproot.recreate(tmp_path / "hits.root") as file:
        file.mktree("hits", {"energy": energy, "other": -energy})
    client.send(6, "s000", 0, (tmp_path / "hits.root").read_bytes())
    with uproot.open("butterfly://runs/6/streams/s000/frames/0") as file:
        assert (file["hits/energy"].array(library="np") == energy).all()
        assert file.file.source.num_requested_bytes < 0.6 * (tmp_path / "hits.root").stat().st_size


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_other_processes_can_use_it(client, fs):
    def read_often(frame):
        for _ in range(30):
            assert client.get(1, "s000", frame) == data_of(1, "s000", frame)

    read_often(0)  # so that there are open sockets to inherit
    forks = [multiprocessing.get_context("fork").Process(target=read_often, args=(frame,)) for frame in range(3)]
    for fork in forks:
        fork.start()
    for fork in forks:
        fork.join()
    assert [fork.exitcode for fork in forks] == [0, 0, 0]
    assert pickle.loads(pickle.dumps(fs)).cat("runs/1/streams/s000/frames/0") == data_of(1, "s000", 0)
    assert pickle.loads(pickle.dumps(butterfly.NotFoundError(404, "why"))).detail == "why"


def test_a_cached_file_is_fetched_whole(client):
    with fsspec.open("simplecache::butterfly://runs/1/streams/s000/frames/1") as file:
        assert file.read(10) == data_of(1, "s000", 1)[:10]


def test_a_cache_that_could_give_zeros_is_refused(client, tmp_path):
    path = "butterfly://runs/1/streams/s000/frames/1"
    with pytest.raises(ValueError, match="simplecache"):
        fsspec.open(f"blockcache::{path}", blockcache={"cache_storage": str(tmp_path)}).open()
    with pytest.raises(ValueError, match="simplecache"):
        fsspec.filesystem("butterfly").open(path, cache_type="mmap")
    with fsspec.open(f"simplecache::{path}", simplecache={"cache_storage": str(tmp_path)}) as file:
        assert file.read() == data_of(1, "s000", 1)


@pytest.mark.parametrize("cache", ["readahead", "none"])
def test_a_pickle_opens_a_file_again(client, cache):
    with fsspec.filesystem("butterfly").open("runs/1/streams/s000/frames/1", cache_type=cache) as file:
        file.read(3)
        assert pickle.loads(pickle.dumps(file)).read() == data_of(1, "s000", 1)[3:]


def test_the_guide(client):
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL)
    names = {}
    exec("\n".join(blocks), names)
    assert (len(names["frames"]), len(names["outputs"]), names["header"]) == (12, 6, b"some")


def test_a_wait_outlasts_an_end_that_leaves_out_a_stray(cluster, client, monkeypatch):
    client.start_run(18)
    for stream, frame in [*((stream, 0) for stream in client.streams), ("s000", 99)]:
        client.send(18, stream, frame, data_of(18, stream, frame))
    list_results = client._list_results

    def ending_the_run(*args, **options):
        for result in list_results(*args, **options):
            yield result
            if result.frame == 99:
                cluster.command("run", "end", 18, "--frames", 1, "--force")

    monkeypatch.setattr(client, "_list_results", ending_the_run)
    assert client.wait(18).done == len(client.streams)


def test_a_request_that_arrives_late_undoes_no_later_command(client, monkeypatch):
    client.start_run(835)
    request, sent = client._connection.request, []

    def keep_a_copy(*args, **options):
        sent.append(lambda: request(*args, **options).drain_conn())
        return request(*args, **options)

    with monkeypatch.context() as patch:
        patch.setattr(client._connection, "request", keep_a_copy)
        client.control_pass(835, "prompt", "resume")
    client.control_pass(835, "prompt", "pause")
    for deliver in sent:
        with pytest.raises(butterfly.StatusError):
            deliver()
    assert client.get_pass(835).state == "paused"


def test_what_is_still_to_come_is_not_left_out_unsaid(client, fs):
    client.start_run(873)
    for stream in client.streams:
        client.send(873, stream, 0, b"first")
    client.begin_pass(873, "slices", program="plain", groups={"all": ["*"]}, span=0)  # it waits for the run's end
    client.begin_pass(873, "sums", program="plain", input="slices")
    for name in ("slices", "sums"):
        directory = f"runs/873/passes/{name}/streams/all"
        for listing, path in ((fs.glob, f"{directory}/frames/*"), (fs.ls, f"{directory}/frames"), (fs.find, directory)):
            with pytest.warns(butterfly.GapWarning, match=f"pass {name} of run 873 is not complete"):
                assert listing(path) == []
        assert not fs.exists(f"runs/873/passes/{name}/streams/s000")
    with pytest.warns(butterfly.GapWarning, match="run 873 has not ended.*pass slices of run 873 is not complete"):
        client.manifest(873)


def test_a_recall_needs_an_archive(client):
    assert client.recall_progress(1, ["s*"]).unreadable == 0
    with pytest.raises(butterfly.StatusError, match="names no archive"):
        client.recall(1)
