"""What holds the cluster back, and where a frame's time goes."""

import itertools
import time
from collections.abc import Callable

import pytest
from cluster import Cluster, data_of, until

import butterfly


def test_a_store_that_is_mostly_stopped_is_named(own_cluster: Cluster) -> None:
    client, numbers = own_cluster.client(), itertools.count()
    store = own_cluster.nodes("corbel", "store")[0]
    assert client.limits() == []
    client.start_run(1)

    def stall_until(named: Callable[[], bool]) -> None:
        """Each keeper counts its own samples, so one may name the store a second or two before another does."""

        def stall_and_ask() -> bool:
            own_cluster.pause([store])
            time.sleep(0.9)
            own_cluster.resume()
            frame = next(numbers)
            client.send(1, client.streams[0], frame, data_of(1, client.streams[0], frame))
            time.sleep(0.1)
            return named()

        until(stall_and_ask)

    def in_the_command() -> bool:
        status = own_cluster.command("status", "--machines").decode()
        assert "QUEUE" in status
        return f"{store['name']} is slow" in status

    stall_until(lambda: any(limit.slow and limit.name == store["name"] for limit in client.limits()))
    stall_until(in_the_command)


def test_a_frames_stages_show_the_site_for_which_it_waited(own_cluster: Cluster) -> None:
    client, stores = own_cluster.client(site="ridgeway"), own_cluster.nodes("corbel", "store")
    stream = client.streams[0]
    client.start_run(2)
    own_cluster.pause(stores)
    began = time.monotonic()
    client.send(2, stream, 0, data_of(2, stream, 0))
    sent = time.monotonic()
    time.sleep(1)
    held_up = time.monotonic() - sent
    own_cluster.resume()

    def whole() -> dict[str, list[butterfly.Stage]] | None:
        ways: dict[str, list[butterfly.Stage]] = {}
        for stage in client.story(2, stream, 0).stages:
            ways.setdefault(stage.store or f"pass {stage.pass_name}", []).append(stage)
        return ways if all(any(way.startswith(part) for way in ways) for part in ("ridgeway", "corbel", "pass")) else None

    for way, stages in until(whole).items():
        assert [stage.kind for stage in stages] == (["wait", "work"] if way == "pass prompt" else ["queue", "transfer", "sync"])
        assert 0 < sum(stage.seconds for stage in stages) <= time.monotonic() - began + 0.002  # the buffer's clock is in milliseconds
        if way.startswith("corbel"):
            assert stages[0].seconds >= held_up - 0.002
            assert stages[0].source in {node["name"] for node in own_cluster.nodes()}

    def printed() -> bool:
        said = own_cluster.command("where", 2, stream, 0).decode()
        return all(word in said for word in ("QUEUE", "TRANSFER", "SYNC", "WAIT", "WORK"))

    until(printed)
    with pytest.raises(butterfly.NotFoundError):
        client.story(2, "no-such-stream", 0)
