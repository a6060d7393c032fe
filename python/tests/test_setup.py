"""A program loads once for each pass."""

import json
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import REPOSITORY, take_run

import butterfly
from butterfly.program import KEPT


@pytest.mark.parametrize(("run", "program"), [(971, "plain"), (972, "resident"), (973, "shared")])
def test_each_pass_gets_what_was_loaded_for_it(client: butterfly.Client, run: int, program: str) -> None:
    take_run(client, run, 2)
    for name in ("old", "new"):
        files = {"the-gains": client.upload(name.encode())}
        client.begin_pass(run, name, program=f"loading-{program}", files=files, streams=["s000"])
    for name in ("old", "new"):
        assert client.wait(run, name).failed == 0
        assert [client.get(run, "s000", frame, name).decode() for frame in range(2)] == [name, name]


SHARED = """
import butterfly, os, sys
def load(settings):
    if (how := settings.parameters["how"]) == "hang":
        os.read(int(sys.argv[1]), 1)
    return os.kill(os.getpid(), 9) if how == "crash" else 1 / 0 if how == "raise" else os.urandom(8).hex()
os.dup2(0, 3)
butterfly.serve(lambda task: task.loaded.encode(), setup=load)
"""


def test_a_shared_program_loads_once_and_no_setup_holds_up_another() -> None:
    def give(how: str) -> socket.socket:
        slot, its_slot = socket.socketpair()
        task = {"run": 1, "stream": "s000", "frame": 0, "pass": how, "attempt": "a", "parameters": {"how": how}, "size": 0}
        slot.sendall(json.dumps(task).encode() + b"\n")
        with its_slot:
            socket.send_fds(control, [b"."], [its_slot.fileno()])
        return slot

    def answer(slot: socket.socket) -> str:
        with slot, slot.makefile() as answers:
            line = json.loads(answers.readline())
            return line.get("error") or answers.read(line["size"])

    (control, its_control), (gate, its_gate) = socket.socketpair(), socket.socketpair()
    command, env = [sys.executable, "-c", SHARED, str(its_gate.fileno())], os.environ | {"BUTTERFLY_SHARED": "1"}
    with subprocess.Popen(command, stdin=its_control, env=env, pass_fds=[its_gate.fileno()]), control, gate:
        hung = give("hang")
        [loaded] = {answer(slot) for slot in [give("well") for _ in range(6)]}
        assert "ZeroDivisionError" in answer(give("raise"))
        for _ in range(2):
            with pytest.raises((ConnectionError, ValueError)):
                answer(give("crash"))
        assert answer(give("well")) == loaded
        assert len({loaded, *(answer(give(f"other-{n}")) for n in range(KEPT)), answer(give("well"))}) == KEPT + 2
        gate.send(b".")
        assert len(answer(hung)) == len(loaded)


def test_the_guides_program(tmp_path: Path) -> None:
    [example] = re.findall(r"```py\n([^`]*setup=[^`]*)```", (REPOSITORY / "docs/python.md").read_text())
    physics = "calibrate = lambda text, gain: text * int(gain)\nanalyse = lambda data, calibration: data + calibration\n"
    with open(gains := os.path.join(tmp_path, "gains"), "w") as file:
        file.write("+")
    env = os.environ | {"BUTTERFLY_PARAMETERS": '{"gain": "2"}', "BUTTERFLY_FILE_GAINS": gains}
    assert subprocess.check_output([sys.executable, "-c", physics + example], input=b"raw", env=env) == b"raw++"
