"""The live feed, on a cluster of its own: a reader that names no run follows whichever is being taken.

A reader that a busy machine holds up may skip, so these tests go in step with the detector.
"""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path

import numpy as np
import pytest
from cluster import REPOSITORY, Cluster, data_of, take_run, until

import butterfly.client
from butterfly import Client, Slice, StatusError


def send_and_expect(client: Client, feed: Iterator[Slice], run: int, frame: int) -> None:
    sent = {stream: data_of(run, stream, frame) for stream in client.streams}
    for stream, data in sent.items():
        client.send(run, stream, frame, data)
    until(lambda: all(part.known > frame and not part.missing for part in client.catalog(run).streams))
    assert next(feed) == Slice(run, frame, sent, {}, 0)


def test_a_reader_follows_run_after_run_through_faults(own_cluster: Cluster) -> None:
    client, reader = own_cluster.client(site="ridgeway"), own_cluster.client(site="corbel")
    feed = reader.slices()
    client.start_run(0)
    send_and_expect(client, feed, 0, 0)
    client.end_run(0, 1)
    send_and_expect(client, feed, 2, 0)  # nobody has opened it

    keepers = own_cluster.nodes("corbel", "keeper")
    own_cluster.kill(keepers)
    own_cluster.restart(keepers)
    send_and_expect(client, feed, 2, 1)
    corbel = own_cluster.nodes("corbel")
    own_cluster.kill(corbel)
    send_and_expect(client, feed, 2, 2)
    own_cluster.restart(corbel)
    client.end_run(2, 3)


def test_runs_that_were_opened_early_are_read_from_their_first_slice(own_cluster: Cluster) -> None:
    client, runs = own_cluster.client(), (11, 12, 13)
    for run in runs:
        client.start_run(run)
    feed = client.slices()
    for run in runs:
        for stream in client.streams:
            client.send(run, stream, 0, data_of(run, stream, 0))
        client.end_run(run, 1)
        client.wait(run)
    take_run(client, 14, 1)
    assert [(s.run, s.frame) for s in takewhile(lambda s: s.run != 14, feed) if s.run in runs] == [(run, 0) for run in runs]


def test_a_named_run_is_read_from_its_first_slice_to_its_last(own_cluster: Cluster, tmp_path: Path) -> None:
    client = own_cluster.client()
    take_run(client, 3, 5, leave_out={("s001", 2)})
    sample = [(s.frame, sorted(s.frames), s.missing) for s in client.slices(3, every=2, streams=["s00[01]"])]
    assert sample == [(0, ["s000", "s001"], {}), (2, ["s000"], {"s001": "lost"}), (4, ["s000", "s001"], {})]

    lines = own_cluster.command("slices", 3, "--every", 4, "--dir", tmp_path, "--json").splitlines()
    assert [json.loads(line)["frame"] for line in lines] == [0, 4]
    assert (tmp_path / "3/4/s002").read_bytes() == data_of(3, "s002", 4)

    with pytest.raises(StatusError, match="every must be"):
        client.slices(every=0)
    with pytest.raises(StatusError, match="matches no stream"):
        client.slices(streams=["s1*"])


def test_a_slice_takes_one_request_to_each_store_and_outlives_a_source_that_fails(
    own_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, sent = own_cluster.client(), {"s000": os.urandom(3 << 20), "s001": b"\n", "s002": b"{}\n" * 1000}
    client.start_run(5, streams=list(sent))
    for stream, data in sent.items():
        client.send(5, stream, 0, data)
    client.end_run(5, 1)
    until(lambda: client.run(5).settled)
    with monkeypatch.context() as patch:
        patch.setattr(Client, "_read", lambda *_: b"read by itself")  # as it is if a store is slow to give its ticket
        until(lambda: [s.frames for s in client.slices(5)] == [sent])

    read_source = butterfly.client.read_source
    monkeypatch.setattr(butterfly.client, "read_source", lambda connection, source: read_source(connection, source + "spoilt"))
    assert [s.frames for s in client.slices(5)] == [sent]


def test_the_example_fills_its_histogram(own_cluster: Cluster, tmp_path: Path) -> None:
    client, plot = own_cluster.client(), tmp_path / "live.png"
    command = [sys.executable, REPOSITORY / "python/examples/live_histogram.py", plot, "4"]
    environment = os.environ | {"BUTTERFLY_CONNECT": str(own_cluster.connect)}
    client.start_run(4, streams=["s000"])
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as example:
        try:
            assert example.stdout
            samples = np.array([(0, 1, 700), (1, 0, 400), (2, 1, 690)], "u1,u1,<u2").tobytes()
            client.send(4, "s000", 0, samples)
            assert example.stdout.readline() == "Run 4: 2 hits in 1 slices, 0 skipped\n"
            assert plot.read_bytes().startswith(b"\x89PNG")
            client.send(4, "s000", 1, samples)
            client.end_run(4, 2)
            assert example.stdout.read().endswith("Run 4: 4 hits in 2 slices, 0 skipped\n")
        finally:
            example.kill()
