"""A run names its streams."""

from butterfly import Client


def test_a_run_has_only_the_streams_that_it_names(client: Client) -> None:
    client.start_run(953, streams=["*000"])
    client.send(953, "s000", 0, b"the only frame")
    assert client.end_run(953, 1).known == 1
    assert [part.stream for part in client.catalog(953).streams] == ["s000"]
