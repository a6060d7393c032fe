"""A service follows the log of events."""

from datetime import date
from itertools import islice

import pytest

from butterfly import Client, CursorGoneError


def test_a_follower_sees_a_run_through_and_resumes_behind_a_cursor(client: Client) -> None:
    client.start_run(6720, streams=["s000"])
    client.send(6720, "s000", 0, bytes(1000))
    client.end_run(6720, 1)
    events = list(islice((e for e in client.events(follow=True) if e.run == 6720), 4))
    assert [e.kind for e in events[:2]] == ["run_opened", "run_ended"]
    assert {e.kind for e in events[2:]} == {"run_settled", "pass_complete"}
    assert [(e.pass_name, e.results) for e in events if e.kind == "pass_complete"] == [("prompt", 1)]
    assert [e for e in client.events(after=events[0].cursor) if e.run == 6720] == events[1:]
    assert list(client.events(since=date(2200, 1, 1))) == []
    with pytest.raises(CursorGoneError):
        next(client.events(after="00000000-1", follow=True))
