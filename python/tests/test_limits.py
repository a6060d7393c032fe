"""What holds the cluster back."""

import itertools
import time
from collections.abc import Callable

from cluster import Cluster, data_of, until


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
