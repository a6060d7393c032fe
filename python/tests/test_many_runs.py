"""Tags, dates, samples, and passes over several runs."""

from datetime import date

import pytest
from cluster import take_run

import butterfly


def test_tagged_runs_are_found_and_sampled(client: butterfly.Client) -> None:
    for run in (961, 962, 963):
        take_run(client, run, 3)
    client.tag(range(961, 964), "beam")
    client.untag(962, "beam")
    last, first = runs = client.runs(tags="beam")
    assert (first.run, last.run, last.tags) == (961, 963, ["beam"])
    assert [run.run for run in client.runs(tags=["beam"], since=last.opened, until=last.opened.date())] == [963]
    assert client.runs(until=date(2001, 1, 1)) == []

    client.begin_passes(runs, "sample", streams=["s00[01]"], every=2)
    shown = []
    assert [state.done for state in client.wait_all(runs, "sample", lambda *counts: shown.append(counts))] == [4, 4]
    assert shown[-1] == (8, 8)
    assert {(r.stream, r.frame) for r in client.results(961, "sample")} == {(s, n) for s in ("s000", "s001") for n in (0, 2)}

    client.start_run(964)
    client.begin_pass(964, "sample")
    client.control_pass(964, "sample", "cancel")
    client.end_run(964, 0)
    with pytest.raises(butterfly.IncompleteError, match="run 964"):
        client.wait_all([961, 964], "sample")
    with pytest.raises(ValueError, match="no run"):
        client.wait_all(client.runs(tags="typo"))
