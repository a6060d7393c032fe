"""A script under `serve` gives what a process for one task gives. The tests play the worker's part."""

import json
import os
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
from cluster import REPOSITORY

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
    env |= {"BUTTERFLY_SETUP": "{}", "BUTTERFLY_SETUP_FILES": "{}"}
    control, theirs = socket.socketpair()
    command = [sys.executable, "-c", "import os; os.dup2(0, 3)\nimport butterfly\n" + script]
    with (home / "log").open("w") as log, subprocess.Popen(command, stdin=theirs, stdout=theirs, stderr=log, env=env, cwd=home), control:
        theirs.close()
        if kind == "shared" and "setup=" in script:
            assert control.recv(1) == b"S"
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


# Each makes a generator, and a function that draws from it.
SEEDED = [
    "random.seed(6 * 7); draw = random.random",
    "draw = random.Random(7).random",
    "numpy.random.seed(7); draw = numpy.random.random",
    "draw = Generator(MT19937(42).jumped()).random",
    "made = Generator(SFC64()); made.bit_generator.state = SFC64(42).state; draw = made.random",
    "made = SeedSequence(7); draw = lambda: default_rng(made.spawn(1)[0]).random()",
    "libc = ctypes.CDLL(None); libc.srand(7); draw = libc.rand",
]
UNSEEDED = ["draw = random.random", "draw = default_rng().random", "made = default_rng(); draw = lambda: made.spawn(1)[0].random()"]
IMPORTS = "from numpy.random import *\nimport copy, ctypes, numpy, random\n"


def _two_draws(making: str, generators: str | None, home: Path) -> list[str]:
    script = f"{IMPORTS}{making}\nbutterfly.serve(lambda _: str(draw()).encode(), generators={generators!r})"
    with started("shared", script, home) as give:
        return [give()(), give()()]


@pytest.mark.parametrize("making", SEEDED + UNSEEDED)
def test_a_shared_task_inherits_no_numbers_unasked(making: str, tmp_path: Path) -> None:
    """Bug 3725."""
    assert all('generators="fresh"' in answer for answer in _two_draws(making, None, tmp_path))


@pytest.mark.parametrize("making", SEEDED + UNSEEDED)
def test_shared_tasks_may_ask_for_fresh_numbers(making: str, tmp_path: Path) -> None:
    assert len(set(map(float, _two_draws(making, "fresh", tmp_path)))) == 2


@pytest.mark.parametrize("making", SEEDED)
def test_shared_tasks_may_ask_for_the_numbers_of_a_process_for_one_task(making: str, tmp_path: Path) -> None:
    alone = subprocess.check_output([sys.executable, "-c", f"{IMPORTS}{making}\nprint(draw(), end='')"], text=True)
    assert _two_draws(making, "inherited", tmp_path) == [alone, alone]


@pytest.mark.parametrize(
    ("making", "is_allowed"),
    [
        ("draw = lambda: random.seed(3) or random.random()", True),
        ("draw = lambda: numpy.random.seed(3) or numpy.random.random()", True),
        ("made = random.Random(); draw = lambda: made.seed(3) or made.random()", True),
        ("draw = lambda: default_rng(3).random()", True),
        ("draw = ctypes.CDLL(None).rand", True),
        ("draw = lambda: [random.random(), random.seed(3)][0]", False),
        ("draw = lambda: [kept := random.getstate(), random.seed(3), random.setstate(kept), random.random()][3]", False),
    ],
)
def test_a_shared_task_may_draw_from_what_it_has_seeded(making: str, is_allowed: bool, tmp_path: Path) -> None:
    first, second = _two_draws(making, None, tmp_path)
    assert first == second and ("generators=" not in first) == is_allowed


@pytest.mark.xfail(reason="bug 6103", strict=True)
def test_a_generator_inside_compiled_code_is_noticed(tmp_path: Path) -> None:
    first, second = _two_draws("libc = ctypes.CDLL(None); libc.srand48(os.getpid()); draw = libc.lrand48", None, tmp_path)
    assert first != second or "generators=" in first


def test_a_copy_of_an_unseeded_generator_differs_between_shared_tasks(tmp_path: Path) -> None:
    assert len(set(map(float, _two_draws("made = default_rng(); draw = lambda: copy.deepcopy(made).random()", None, tmp_path)))) == 2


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


@pytest.mark.parametrize("loop", ["{} < list", "cat list | {}"])
def test_a_wrapper_keeps_the_list_that_it_reads(loop: str, tmp_path: Path) -> None:
    """Bug 3246."""
    (tmp_path / "list").write_text("pixel\ncalo\nmuon\n")
    line = loop.format(f"while read _; do {sys.executable} -c 'import butterfly; butterfly.serve(lambda _: bytes(1))'; done")
    assert subprocess.check_output(["sh", "-c", line], cwd=tmp_path, env=os.environ | {"BUTTERFLY_INPUTS": os.devnull}) == bytes(3)


def test_the_guides_shared_program_sees_a_tool_fail(tmp_path: Path) -> None:
    """Bug 2113."""
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/resident-programs.md").read_text(), re.DOTALL)
    loop, shared = (next(block for block in blocks if word in block) for word in ("for line in frames", "recv_fds"))
    physics = "import json, subprocess\nload_geometry = dict\nreconstruct = lambda _, given: subprocess.check_output(given['tool'])\n"
    script = physics + "def serve(frames, answers):\n" + textwrap.indent(loop[loop.index("for line in frames") :], "    ") + shared
    with started("shared", script, tmp_path) as give:
        assert give(tool="echo")() == "\n" and "CalledProcessError" in give(tool="false")()


@pytest.mark.parametrize("lasting", ["Manager()", "Pool(1)"])
def test_a_resident_task_may_start_what_python_would_shut_down_at_its_exit(lasting: str, tmp_path: Path) -> None:
    script = f"""import multiprocessing, signal, tempfile
tempfile.tempdir = "/tmp"  # the path of a socket has at most 107 bytes
kept = []
signal.alarm(30)
butterfly.serve(lambda _: kept.append(multiprocessing.{lasting}) or b'done')"""
    with started("resident", script, tmp_path) as give:
        assert give()() == "done"
