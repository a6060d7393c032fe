"""A program loads once for each pass."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import REPOSITORY, take_run

import butterfly


@pytest.mark.parametrize(("run", "program"), [(971, "plain"), (972, "resident"), (973, "shared")])
def test_each_pass_gets_what_was_loaded_for_it(client: butterfly.Client, run: int, program: str) -> None:
    take_run(client, run, 2)
    for name in ("old", "new"):
        files = {"the-gains": client.upload(name.encode())}
        client.begin_pass(run, name, program=f"loading-{program}", files=files, streams=["s000"])
    for name in ("old", "new"):
        assert client.wait(run, name).failed == 0
        assert [client.get(run, "s000", frame, name).decode() for frame in range(2)] == [name, name]


def test_a_process_loads_before_its_first_task_and_for_no_other_settings() -> None:
    """Bug 3104."""
    script = """import butterfly, sys
def load(settings):
    print("loading", file=sys.stderr, flush=True)
    return settings.parameters["gain"].encode()
butterfly.serve(lambda task: task.loaded + b"\\n", setup=load)"""
    env = os.environ | {"BUTTERFLY_RESIDENT": "1", "BUTTERFLY_SETUP": '{"gain": "2"}', "BUTTERFLY_SETUP_FILES": "{}"}
    task = {"run": 1, "stream": "s000", "frame": 0, "pass": "p", "attempt": "a", "size": 0}
    lines = "".join(json.dumps(task | {"parameters": {"gain": gain}}) + "\n" for gain in "23")

    def run(tasks: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([sys.executable, "-c", script], input=tasks, env=env, text=True, capture_output=True, check=True)

    assert run("").stderr == "loading\n"
    answer, output, refusal = run(lines).stdout.splitlines()
    assert json.loads(answer)["setup"] and output == "2" and "other parameters" in json.loads(refusal)["error"]


def test_the_guides_program(tmp_path: Path) -> None:
    [example] = re.findall(r"```py\n([^`]*setup=[^`]*)```", (REPOSITORY / "docs/python.md").read_text())
    physics = "calibrate = lambda text, gain: text * int(gain)\nanalyse = lambda data, calibration: data + calibration\n"
    with open(gains := os.path.join(tmp_path, "gains"), "w") as file:
        file.write("+")
    env = os.environ | {"BUTTERFLY_PARAMETERS": '{"gain": "2"}', "BUTTERFLY_FILE_GAINS": gains}
    assert subprocess.check_output([sys.executable, "-c", physics + example], input=b"raw", env=env) == b"raw++"
