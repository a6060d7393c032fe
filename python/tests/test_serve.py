"""A script under `serve` gives what it gives by hand. The tests play the worker's part."""

import json
import os
import random
import re
import socket
import subprocess
import sys
import textwrap
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import pytest
from cluster import REPOSITORY, until

Give = Callable[..., Callable[[], str]]


def _answer(answers: IO[bytes]) -> str:
    line = json.loads(answers.readline())
    return line.get("error") or answers.read(line["size"]).decode()


@contextmanager
def started(kind: str, script: str, home: Path) -> Iterator[Give]:
    """Yields a function that gives the program a task, and returns one that waits for its answer."""

    def give(extra: dict[str, str] | None = None, **parameters: str) -> Callable[[], str]:
        slot = control
        if kind == "shared":
            slot, its_slot = socket.socketpair()
            with its_slot:
                socket.send_fds(control, [b"."], [its_slot.fileno()])
        task = {"run": 1, "stream": "s000", "frame": 0, "pass": "p", "attempt": "a", "parameters": parameters, "size": 0}
        slot.sendall(json.dumps(task | (extra or {})).encode() + b"\n")
        return lambda: _answer(slot.makefile("rb"))

    (home / "tmp").mkdir()
    env = os.environ | {f"BUTTERFLY_{kind.upper()}": "1", "BUTTERFLY_WORKER": "w", "TMPDIR": str(home / "tmp"), "PYTHONUNBUFFERED": ""}
    control, theirs = socket.socketpair()
    command = [sys.executable, "-c", "import os; os.dup2(0, 3)\nimport butterfly\n" + script]
    with (home / "log").open("w") as log, subprocess.Popen(command, stdin=theirs, stdout=theirs, stderr=log, env=env, cwd=home), control:
        theirs.close()
        yield give


def once(function: str, frame: bytes, **env: str) -> bytes:
    return subprocess.check_output(
        [sys.executable, "-c", f"import butterfly; butterfly.serve({function})"], input=frame, env=os.environ | env
    )


def test_a_wrapper_may_pipe_an_input(tmp_path: Path) -> None:
    """Bug 2117."""
    (tmp_path / "inputs").write_text('{"stream": "s000", "frame": 0, "path": "frame.gz"}\n')
    assert once("lambda task: task.data", b"unpacked", BUTTERFLY_INPUTS=str(tmp_path / "inputs")) == b"unpacked"


def test_the_locale_changes_no_parameter_or_path(tmp_path: Path) -> None:
    """Bug 2107. ASCII is the one other encoding that every machine has."""
    (tmp_path / "µ").write_bytes(b"!")
    (tmp_path / "inputs").write_bytes(f'{{"stream": "s000", "frame": 0, "path": "{tmp_path}/µ"}}\n'.encode())
    told = {"BUTTERFLY_PARAMETERS": '{"unit": "µs"}', "BUTTERFLY_INPUTS": str(tmp_path / "inputs")}
    function = "lambda task: task.parameters['unit'].encode() + task.inputs[0].read()"
    assert once(function, b"", LC_ALL="C", PYTHONUTF8="0", PYTHONCOERCECLOCALE="0", **told) == "µs!".encode()


@pytest.mark.parametrize("kind", ["resident", "shared"])
def test_what_c_prints_is_in_the_log_before_the_answer(kind: str, tmp_path: Path) -> None:
    """Bug 2216."""
    with started(kind, "import ctypes; butterfly.serve(lambda task: bytes(ctypes.CDLL(None).puts(b'no fit')))", tmp_path) as give:
        give()()
        assert (tmp_path / "log").read_text() == "no fit\n"


def test_a_resident_task_has_the_directory_that_its_line_names(tmp_path: Path) -> None:
    with started("resident", "butterfly.serve(lambda task: bytes(task.output_dir))", tmp_path) as give:
        assert give({"output_dir": "/its/own"})() == "/its/own"


def test_shared_tasks_have_their_own_place_in_a_file(tmp_path: Path) -> None:
    """Bug 2120."""
    (tmp_path / "table").write_text("0123456789")
    script = """import tempfile
table, scratch = open('table', 'rb', buffering=0), tempfile.TemporaryFile(buffering=0)
table.seek(1), scratch.write(b'a')
butterfly.serve(lambda task: scratch.write(b'b') and table.read(2) + os.pread(scratch.fileno(), 9, 0))"""
    with started("shared", script, tmp_path) as give:
        assert [give()(), give()()] == ["12ab", "12ab"]


def test_shared_memory_is_not_copied_for_a_task(tmp_path: Path) -> None:
    """Bug 3248."""
    script = """import mmap, tempfile
(file := tempfile.TemporaryFile()).truncate(4096)
memory, inode = mmap.mmap(file.fileno(), 0), os.fstat(file.fileno()).st_ino
butterfly.serve(lambda task: b'%r' % (os.fstat(file.fileno()).st_ino == inode))"""
    with started("shared", script, tmp_path) as give:
        assert give()() == "True"


def test_shared_tasks_cannot_read_one_pipe(tmp_path: Path) -> None:
    script = "out, into = os.pipe(); os.write(into, b'ab'); butterfly.serve(lambda task: os.read(out, 1) if task.parameters else b'unused')"
    with started("shared", script, tmp_path) as give:
        assert give()() == "unused"
        assert "Error" in give(read="yes")() and "make it in the task" in (tmp_path / "log").read_text()


def test_shared_tasks_draw_their_own_numbers(tmp_path: Path) -> None:
    script = """import numpy, random
made = [random.Random(7), numpy.random.default_rng(7 << 100), numpy.random.default_rng(7)]
made += [numpy.random.default_rng(), numpy.random, random.Random()]
butterfly.serve(lambda task: str([each.random() for each in [*made, task.loaded]]).encode(), setup=lambda _: numpy.random.default_rng())"""
    with started("shared", script, tmp_path) as give:
        first, second = (json.loads(give()()) for _ in range(2))
    assert [a == b for a, b in zip(first, second, strict=True)] == [True, True, True, False, False, False, False]


@pytest.mark.parametrize(
    ("making", "is_chosen"),
    [
        ("random.seed(42); made = random", True),
        ("random.setstate(random.Random(7).getstate()); made = random", True),
        ("made = copy.deepcopy(random.Random(7))", True),
        ("made = Generator(PCG64(42).jumped())", True),
        ("made = Generator(Philox(42).jumped())", True),
        ("made = default_rng(); made.bit_generator.state = PCG64(42).state", True),
        pytest.param("made = Generator(MT19937(42).jumped())", True, marks=pytest.mark.xfail(reason="bug 3725")),
        ("state = random.getstate(); random.seed(42); random.setstate(state); made = random", False),
        ("random.seed(42); random.seed(); made = random", False),
        ("def main(seed=42): random.seed(seed)\nmain(); made = random", True),
        ("import time; random.seed(time.time_ns()); made = random", False),  # bug 3962
        ("import os; random.seed(int.from_bytes(os.urandom(2500))); made = random", False),
        ("made = copy.deepcopy(random.Random())", False),
        ("made = pickle.loads(pickle.dumps(random.uniform)).__self__", False),
        ("made = copy.deepcopy(default_rng())", False),
        ("made = Generator(PCG64().jumped())", False),
        ("made = default_rng().spawn(2)[1]; made.random(9)", False),
        ("made = Generator(SFC64()); made.random(9)", False),
    ],
)
def test_shared_tasks_keep_only_a_state_that_the_script_chose(making: str, is_chosen: bool, tmp_path: Path) -> None:
    """Bug 3725."""
    script = f"from numpy.random import *\nimport copy, pickle, random\n{making}\n"
    by_hand = subprocess.check_output([sys.executable, "-c", script + "print(made.random(), end='')"], text=True)
    with started("shared", script + "butterfly.serve(lambda _: str(made.random()).encode(), setup=id)", tmp_path) as give:
        assert len({by_hand, give()(), give()()}) == (1 if is_chosen else 3)


def test_shared_tasks_keep_a_seed_that_a_module_names(tmp_path: Path) -> None:
    """Bug 3969."""
    (tmp_path / "smear.py").write_text("import random\nSEED = 977\ndef load(_): random.seed(SEED)")
    script = f"import random, sys; sys.path.append({str(tmp_path)!r}); import smear\n"
    with started("shared", script + "butterfly.serve(lambda _: str(random.random()).encode(), setup=smear.load)", tmp_path) as give:
        assert give()() == str(random.Random(977).random())


def test_shared_tasks_keep_a_seed_from_their_parameters(tmp_path: Path) -> None:
    script = """import random
butterfly.serve(lambda _: str(random.random()).encode(), setup=lambda given: random.seed(int(given.parameters['seed'])))"""
    with started("shared", script, tmp_path) as give:
        assert [give(seed="977")() for _ in range(2)] == [str(random.Random(977).random())] * 2


def test_a_shared_tasks_thread_may_finish_its_file(tmp_path: Path) -> None:
    """Bug 3723."""
    script = """import concurrent.futures, threading
pool = concurrent.futures.ThreadPoolExecutor()
butterfly.serve(lambda _: threading.Timer(0.05, os.mkdir, ['late']).start() or pool.submit(bytes).result())"""
    with started("shared", script, tmp_path) as give:
        assert give()() == "" and (tmp_path / "late").exists()


def test_addresses_are_no_output(tmp_path: Path) -> None:
    """Bug 3726."""
    script = "import numpy; butterfly.serve(lambda task: numpy.zeros(1, eval(task.parameters['kind'])))"
    with started("resident", script, tmp_path) as give:
        assert all("TypeError" in give(kind=kind)() for kind in ["object", "[('n', 'u1'), ('hits', object)]"])
        assert give(kind="[('Oz', 'u1')]")() == "\0"


def test_a_tool_finds_a_resident_programs_standard_input_empty(tmp_path: Path) -> None:
    """Bug 3728."""
    script = "import subprocess; butterfly.serve(lambda _: subprocess.check_output(['wc', '-c'], timeout=20))"
    with started("resident", script, tmp_path) as give:
        assert give()().strip() == "0"


UNPACKING = """import pathlib, time
notes = open('notes', 'w', buffering=1)
def stop_at(gate):
    print(gate, file=notes)
    while gate and not os.path.exists(gate):
        time.sleep(0.01)
def load(settings):
    path = pathlib.Path(settings.parameters.get('into', 'calib'), 'gains')
    path.parent.mkdir(exist_ok=True)
    if settings.parameters.get('by') == 'a tool':
        os.system(f"printf {settings.parameters['gains']} >{path}")
    else:
        path.write_text(settings.parameters['gains'])
    stop_at(settings.parameters.get('loading'))
    return path
def process(task):
    if 'working' in task.parameters:
        stop_at(task.parameters['working'])
    return task.loaded.read_bytes()
butterfly.serve(process, setup=load)"""


@pytest.mark.parametrize("kind", ["resident", "shared"])
def test_a_task_has_the_files_of_its_own_setup(kind: str, tmp_path: Path) -> None:
    """Bug 2124."""
    with started(kind, UNPACKING, tmp_path) as give:
        assert [give(gains=gains)() for gains in "ABAAB"] == list("ABAAB")


def test_setups_that_replace_nothing_are_not_repeated(tmp_path: Path) -> None:
    with started("resident", UNPACKING, tmp_path) as give:
        assert [give(gains=gains, into=gains)() for gains in "ABAB"] == list("ABAB")
        assert [give(gains="C", other=other)() for other in "1212"] == list("CCCC")
    assert len((tmp_path / "notes").read_text().split()) == 4


@pytest.mark.parametrize("by", ["Python", "a tool"])
@pytest.mark.parametrize("stage", ["loading", "working"])
def test_a_setup_beside_another_pass_spoils_no_output(stage: str, by: str, tmp_path: Path) -> None:
    with started("shared", UNPACKING, tmp_path) as give:
        try:
            first = give(None, gains="A", by=by, **{stage: "gate"})
            until(lambda: (tmp_path / "notes").exists() and "gate" in (tmp_path / "notes").read_text())
            second = give(gains="B", by=by)
            until(lambda: (tmp_path / "calib/gains").read_text() == "B")
        finally:
            (tmp_path / "gate").touch()
        are_right = re.search("^A$|mkdtemp", first()) and re.search("^B$|mkdtemp", second())
        if not are_right and (stage, by) == ("loading", "a tool"):
            pytest.xfail("bug 3104: the tools of setups that run at the same time are not told apart")
        assert are_right


def test_setups_with_one_log_are_called_once_each(tmp_path: Path) -> None:
    """Bugs 3242 and 3245."""
    script = """import time
def load(settings):
    os.mkdir(name := settings.parameters['name'])
    with open('setup.log', 'a') as log:
        print(name, file=log)
    while not (os.path.exists('a') and os.path.exists('b')):
        time.sleep(0.01)
    return name.encode()
butterfly.serve(lambda task: task.loaded, setup=load)"""
    with started("shared", script, tmp_path) as give:
        assert [answer() for answer in [give(name="a"), give(name="b")]] == ["a", "b"]
        assert [give(name=name)() for name in "cdcab"] == list("cdcab")


@pytest.mark.parametrize("loop", ["{} < list", "cat list | {}"])
def test_a_wrapper_keeps_the_list_that_it_reads(loop: str, tmp_path: Path) -> None:
    """Bug 3246."""
    (tmp_path / "list").write_text("pixel\ncalo\nmuon\n")
    line = loop.format(f"while read _; do {sys.executable} -c 'import butterfly; butterfly.serve(lambda _: bytes(1))'; done")
    assert subprocess.check_output(["sh", "-c", line], cwd=tmp_path, env=os.environ | {"BUTTERFLY_INPUTS": os.devnull}) == bytes(3)


def test_the_guides_shared_program_sees_a_tool_fail(tmp_path: Path) -> None:
    """Bug 2113."""
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/programs.md").read_text(), re.DOTALL)
    loop, shared = (next(block for block in blocks if word in block) for word in ("for line in frames", "recv_fds"))
    physics = "import json, subprocess\nload_geometry = dict\nreconstruct = lambda _, given: subprocess.check_output(given['tool'])\n"
    script = physics + "def serve(frames, answers):\n" + textwrap.indent(loop[loop.index("for line in frames") :], "    ") + shared
    with started("shared", script, tmp_path) as give:
        assert give(tool="echo")() == "\n" and "CalledProcessError" in give(tool="false")()
