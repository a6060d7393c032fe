"""A site dies with the only copies of some outputs. They are made again, and a follower waits for that."""

import itertools

import pytest
from cluster import data_of, until


@pytest.fixture(scope="module")
def cluster(own_cluster):
    own_cluster.reconfigure(lambda config: config.update(store_grace="10s"))
    return own_cluster


def test_a_follower_waits_through_a_redo_and_gets_each_result_once(cluster):
    client = cluster.client(site="corbel")

    def send(frames):
        for stream, frame in itertools.product(client.streams, frames):
            client.send(1, stream, frame, data_of(1, stream, frame))

    # Both sites get the first frames, and then only Corbel gets their outputs.
    client.start_run(1)
    cluster.command("pass", "pause", 1, "prompt")
    send(range(2))
    until(lambda: all(s.saved_prefix == 2 and not s.missing for s in cluster.client(site="ridgeway").catalog(1).streams))
    cluster.kill(cluster.nodes("ridgeway", "store") + cluster.nodes("ridgeway", "worker"))
    cluster.command("pass", "resume", 1, "prompt")
    follower = client.follow(1)
    results = list(itertools.islice(follower, 8))

    cluster.kill(cluster.nodes("corbel"))
    cluster.restart(cluster.nodes("ridgeway", "store") + cluster.nodes("ridgeway", "worker"))
    send(range(2, 4))
    client.end_run(1, 4)
    results += follower
    assert sorted((r.stream, r.frame) for r in results) == list(itertools.product(client.streams, range(4)))
    assert any(p.redoes == "prompt" for p in client.passes(1))
    until(lambda: not any(r.provisional for r in client.results(1)))  # the same bytes take the lost ones' place
    for r in results:
        assert client.get(1, r.stream, r.frame, "prompt") == data_of(1, r.stream, r.frame)
