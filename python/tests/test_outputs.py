"""Logs and output files, as docs/outputs.md shows them."""

import os
import re
import subprocess
import sys

import fsspec
import pytest
from cluster import REPOSITORY, data_of, take_run

import butterfly


@pytest.fixture(scope="module")
def cluster(splitting_cluster):
    take_run(splitting_cluster.client(), 7, 2)
    return splitting_cluster


def example(language: str) -> str:
    return re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / "docs/outputs.md").read_text(), re.DOTALL)[0]


def test_the_guide(client, binary, tmp_path):
    names, sent = {}, data_of(7, "s000", 1)
    exec(example("python"), names)
    assert names["log"] == f"hits: {len(sent)}\n"
    assert bytes(names["hits"]["adc"].array().tolist()) == sent
    [listed], data = names["files"], client.get(7, "s000", 1, "split", file="hits.root")
    assert (listed.name, listed.size) == ("hits.root", len(data))

    environment = os.environ | {"PATH": f"{binary.parent}:{os.environ['PATH']}"}
    assert subprocess.check_output(["sh", "-ec", example("sh")], cwd=tmp_path, env=environment, text=True).startswith(names["log"])
    assert (tmp_path / "hits/7.s000.000001.split.files/hits.root").read_bytes() == data

    fs, stream = fsspec.filesystem("butterfly"), "runs/7/passes/split/streams/s000"
    assert len(fs.glob("runs/7/passes/split/streams/*/files/*/*.root")) == 2 * len(client.streams)
    assert fs.find(stream) == [f"{stream}/{path}" for path in ("files/0/hits.root", "files/1/hits.root", "frames/0", "frames/1")]
    assert (fs.cat(f"{stream}/files/1/hits.root"), fs.cat(f"{stream}/frames/1")) == (data, b"")
    assert not any(fs.exists(f"{stream}/files/{path}") for path in ("9", "1/hits.root?", "1/hits%2Eroot"))
    with pytest.raises(butterfly.NotFoundError):
        client.log(7, "s000", 9, "split")


def test_a_failure_within_a_library_names_the_users_line(tmp_path):
    script = tmp_path / "mine.py"
    script.write_text("import butterfly, json\ndef process(task):\n    return json.loads('{')\nbutterfly.serve(process)")
    failed = subprocess.run([sys.executable, script], input="", capture_output=True, text=True, check=False)
    assert re.fullmatch(rf"JSONDecodeError: .* \({re.escape(str(script))}, line 3\)", failed.stderr.splitlines()[-1])
