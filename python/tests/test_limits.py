"""What holds the cluster back."""

import itertools
import time

from cluster import Cluster, data_of, until


def test_a_store_that_is_mostly_stopped_is_named(own_cluster: Cluster) -> None:
    client, numbers = own_cluster.client(), itertools.count()
    store = own_cluster.nodes("corbel", "store")[0]
    assert client.limits() == []
    client.start_run(1)

    def named() -> bool:
        own_cluster.pause([store])
        time.sleep(0.9)
        own_cluster.resume()
        frame = next(numbers)
        client.send(1, client.streams[0], frame, data_of(1, client.streams[0], frame))
        time.sleep(0.1)
        return any(limit.slow and limit.name == store["name"] for limit in client.limits())

    until(named)
    status = own_cluster.command("status", "--machines").decode()
    assert f"{store['name']} is slow" in status
    assert "QUEUE" in status
