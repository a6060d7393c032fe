import json
import os
import re
import socket
import subprocess
import sys

import fsspec
import pytest
from cluster import REPOSITORY, data_of, take_run

import butterfly

CONVENTIONS = ["plain", "resident", "shared"]


@pytest.fixture(scope="module", autouse=True)
def run_10(cluster):
    take_run(cluster.client(), 10, 3, leave_out=[("s003", 1)])


@pytest.mark.parametrize("program", CONVENTIONS)
def test_one_function_serves_every_convention(client, program):
    client.begin_pass(10, program, program=program, parameters={"gain": "2"}, streams=["s001"])
    assert client.wait(10, program).failed == 0
    for frame in range(3):
        assert json.loads(client.get(10, "s001", frame, program)) == {
            "task": [10, program, "s001", frame],
            "parameters": {"gain": "2"},
            "data": data_of(10, "s001", frame).decode(),
            "inputs": [],
            "files": {},
        }


@pytest.mark.parametrize("program", CONVENTIONS)
def test_a_task_with_inputs_and_files(client, program):
    name, gains, fs = f"slices-{program}", client.upload(b"1 2 3"), fsspec.filesystem("butterfly")
    client.begin_pass(
        10, name, program=program, groups={"end": ["s002", "s003"]}, span=2, files={"new-gains": gains}, parameters={"files": "new-gains"}
    )
    assert client.wait(10, name).failed == 0
    with pytest.warns(butterfly.GapWarning, match="1 lost frames"), pytest.warns(butterfly.GapWarning, match="lack inputs"):
        first, second = fs.glob(f"runs/10/passes/{name}/streams/*/frames/*")
    output = json.loads(fs.cat(first))
    assert (output["task"], output["data"], output["files"]) == ([10, name, "end", 0], "", {"new-gains": "1 2 3"})
    present = [[stream, frame, data_of(10, stream, frame).decode()] for stream, frame in [("s002", 0), ("s002", 1), ("s003", 0)]]
    assert output["inputs"] == [*present, ["s003", 1, "lost"]]
    assert [i.path for i in client.result(10, "end", 0, name).inputs if i.missing] == ["runs/10/streams/s003/frames/1"]
    assert fs.cat(gains) == b"1 2 3"

    client.begin_pass(10, f"sum-{program}", program=program, input=name, span=0)
    client.wait(10, f"sum-{program}")
    assert json.loads(client.get(10, "end", 0, f"sum-{program}"))["inputs"] == [
        ["end", 0, fs.read_text(first)],
        ["end", 2, fs.read_text(second)],
    ]


def test_an_exception_fails_its_task_alone(client):
    for program in CONVENTIONS:
        client.begin_pass(10, f"failing-{program}", program=program, parameters={"fail": "s000/0"})
    for program in CONVENTIONS:
        [failure] = [result for result in client.follow(10, f"failing-{program}") if result.status != "ok"]
        assert (failure.stream, failure.frame) == ("s000", 0)
        assert "ValueError: this frame is not to my taste" in failure.error
        assert "describe.py, line 13" in failure.error.splitlines()[0]
        log = client.log(10, "s000", 0, f"failing-{program}")
        assert (log.count("A stray line"), log.count("Traceback"), len(log)) == (1, 1, failure.log_size)


def _run_alone(body):
    script = f"import butterfly, os, sys\ndef process(task):\n    {body}\nbutterfly.serve(process)"
    return subprocess.run([sys.executable, "-c", script], input=b"", capture_output=True, check=False)


@pytest.mark.parametrize(("argument", "status"), [("", 1), ("0", 1), ("256", 1), ("'no header'", 1), ("143", 143)])
def test_an_exit_in_the_function_is_a_failure(argument, status):
    assert _run_alone(f"sys.exit({argument})").returncode == status


def test_a_fork_of_the_function_may_exit():
    assert _run_alone("return b'%d' % os.waitpid(os.fork() or sys.exit(), 0)[1]").stdout == b"0"


@pytest.mark.parametrize("ending", ["b'child'", "1 / 0"])
@pytest.mark.parametrize("resident", ["0", "1"])
def test_a_fork_of_the_function_gives_no_answer(resident, ending):
    function = f"lambda task: os.waitpid(child, 0) and b'parent' if (child := os.fork()) else {ending}"
    task = {"run": 1, "stream": "s000", "frame": 0, "pass": "prompt", "attempt": "a", "parameters": {}, "size": 0}
    output = subprocess.check_output(
        [sys.executable, "-c", f"import butterfly, os; butterfly.serve({function})"],
        input=json.dumps(task).encode() + b"\n",
        env=os.environ | {"BUTTERFLY_RESIDENT": resident},
    )
    assert output == (b'{"attempt": "a", "size": 6}\nparent' if resident == "1" else b"parent")


@pytest.mark.parametrize(("argument", "status"), [("", b"0"), ("3", b"3"), ("'no header'", b"1")])
def test_a_fork_in_a_shared_program_keeps_its_status(argument, status):
    function = f"lambda task: b'%d' % os.waitstatus_to_exitcode(os.waitpid(os.fork() or sys.exit({argument}), 0)[1])"
    task = {"run": 1, "stream": "s000", "frame": 0, "pass": "prompt", "attempt": "a", "parameters": {}, "size": 0}
    (control, its_control), (slot, its_slot) = socket.socketpair(), socket.socketpair()
    script = f"import butterfly, os, sys; os.dup2(0, 3); butterfly.serve({function})"
    with subprocess.Popen([sys.executable, "-c", script], stdin=its_control, env=os.environ | {"BUTTERFLY_SHARED": "1"}), control, slot:
        with its_control, its_slot:
            socket.send_fds(control, [b"."], [its_slot.fileno()])
        slot.sendall(json.dumps(task).encode() + b"\n")
        with slot.makefile("rb") as answers:
            assert answers.read(json.loads(answers.readline())["size"]) == status


def test_the_example_goes_from_raw_frames_to_a_plot(own_cluster, tmp_path):
    examples = REPOSITORY / "python/examples"
    program = {"command": [sys.executable, str(examples / "reconstruct.py")], "shared": True}
    own_cluster.reconfigure(lambda config: config["programs"].update(prompt=program))
    environment = os.environ | {"BUTTERFLY_CONNECT": str(own_cluster.connect)}
    printed = subprocess.check_output([sys.executable, examples / "spectrum.py", "1", tmp_path / "plot.png"], env=environment, text=True)
    before, after = map(float, re.findall(r"width ([\d.]+), from \d+ hits in 12 frames", printed))
    assert before > 20 and 5.5 < after < 6.5
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
