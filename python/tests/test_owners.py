"""Owners see what they use, and give it back."""

from butterfly import Client


def test_an_owner_finds_a_pass_and_discards_it(client: Client) -> None:
    client.start_run(1690, streams=["s000"])
    client.send(1690, "s000", 0, bytes(1000))
    client.end_run(1690, 1)
    name = client.begin_pass(1690, "trial").owner
    client.wait(1690, "trial")
    assert name
    assert name in [owner.name for owner in client.owners()]
    assert client.owners("user:nobody & co") == []

    assert client.control_pass(1690, "trial", "discard").discarded
    [owner] = client.owners(name)
    assert [(p.name, p.state, p.output_bytes) for p in owner.largest if p.run == 1690] == [("trial", "cancelled", 0)]
