"""Bugs 2601, 2604 and 3023: a recursive copy of a run has each task's standing output."""

import warnings
from pathlib import Path

import fsspec
import test_verdicts
from cluster import Cluster, take_run, until
from test_verdicts import status

import butterfly

cluster = test_verdicts.cluster


def test_a_copy_has_replacements_and_no_discarded_pass(cluster: Cluster, client: butterfly.Client, tmp_path: Path) -> None:
    take_run(client, 8, 2, leave_out=[("s000", 1)], span=2)
    client.send(8, "s000", 1, b"late")
    redo = until(lambda: client.result(8, "s000", 0).redo)
    cure = redo.removeprefix("butterfly ").replace("NEW-PASS", "again")
    for line in (cure, "reprocess 8 spare --span 2", "wait 8 --pass spare", "wait 8"):
        until(lambda line=line: status(cluster, line) == 0)
    cluster.command("pass", "discard", 8, "spare")
    until(lambda: client.result(8, "s000", 0).replaced_in)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", butterfly.GapWarning)
        fsspec.filesystem("butterfly").get("runs/8", tmp_path / "copy", recursive=True)
    passes = tmp_path / "copy/passes"
    assert sorted(path.name for path in passes.iterdir()) == ["again", "prompt"]
    stream = passes / "prompt/streams/s000"
    assert sorted(str(path.relative_to(stream)) for path in stream.rglob("*") if path.is_file()) == ["files/0.again/2", "frames/0.again"]
    assert (stream / "frames/0.again").read_bytes() == client.get(8, "s000", 0, "again")
