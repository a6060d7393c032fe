"""Turns a function into a processing program, of any of the conventions in docs/programs.md.

This file imports only the standard library, and works outside its package.
"""

import contextlib
import functools
import json
import os
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO

KEPT = 8
"""For how many settings a process keeps what it has loaded."""


def _variable(name: str) -> str:
    return name.upper().replace("-", "_")


@dataclass(frozen=True)
class Settings:
    """All that a `setup` may depend on. Passes that have the same, over any runs, share what it returns."""

    parameters: Mapping[str, str]
    files: Mapping[str, Path]

    def file(self, name: str) -> Path:
        return self.files[_variable(name)]

    def __hash__(self) -> int:
        return hash((frozenset(self.parameters.items()), frozenset(self.files.items())))


@dataclass(frozen=True)
class Input:
    """One input of a task. Either its verified bytes are at `path`, or `missing` says why it has none."""

    stream: str
    frame: int
    path: Path | None = None
    missing: str | None = None
    files: Mapping[str, Path] = field(default_factory=dict, hash=False)
    """The files that were committed with it, if it is another pass's output."""

    def read(self) -> bytes:
        if self.path is None:
            raise LookupError(f"frame {self.frame} of stream {self.stream} is {self.missing}")
        return self.path.read_bytes()


@dataclass(frozen=True)
class Task:
    """One frame to process or, in a pass that sets `groups`, `span` or `input`, one group of streams over one span of frames."""

    run: int = 0
    stream: str = ""
    frame: int = 0
    pass_name: str = ""
    attempt: str = ""
    parameters: Mapping[str, str] = field(default_factory=dict)
    data: bytes = b""
    """The frame. It is empty if the task has `inputs`."""
    inputs: list[Input] = field(default_factory=list)
    loaded: Any = field(default=None, kw_only=True)
    """What the `setup` that was given to `serve` has returned for the pass."""
    files: Mapping[str, Path] = field(default_factory=dict)
    """Where the pass's files are, by their names in capitals. `file` takes the name as the pass gave it."""

    @property
    def output_dir(self) -> Path:
        """Files that the task writes here are committed with its output. From a shell, it is the working directory."""
        return Path(os.environ["BUTTERFLY_OUTPUT_DIR"] if self.attempt else os.environ.get("BUTTERFLY_OUTPUT_DIR", "."))

    def file(self, name: str) -> Path:
        return self.files[_variable(name)]


Process = Callable[[Task], bytes]
Setup = Callable[[Settings], object]


def serve(process: Process, *, setup: Setup | None = None) -> None:
    """Calls `process` for each task that the worker gives this program, and returns when there are no more.

    What it returns is the task's output, and an exception or an exit fails the task. A shared program calls it in a fork for each task.
    From here on all that is printed to standard output, also by C++ libraries, goes to standard error.
    What was printed before is no part of an output either, unless a wrapper reads the program's standard output.

    `setup` loads what all of a pass's tasks need. A process calls it once for each of the `Settings` that it meets, and their
    tasks find the outcome in `loaded`. They must not change it. If it raises, the task fails, and the next tries again.
    """
    if setup:
        setup = functools.lru_cache(KEPT)(setup)
        process = functools.partial(_after_setup, setup, process)
    with _take_standard_output() as outputs:
        if os.environ.get("BUTTERFLY_SHARED") == "1":
            _serve_shared(process, setup)
        elif os.environ.get("BUTTERFLY_RESIDENT") == "1":
            _serve_resident(process, sys.stdin.buffer, outputs)
        else:
            _serve_one(process, outputs)


def _after_setup(setup: Setup, process: Process, task: Task) -> bytes:
    return process(replace(task, loaded=setup(Settings(dict(task.parameters), dict(task.files)))))


@contextlib.contextmanager
def _take_standard_output() -> Iterator[BinaryIO]:
    """Gives the worker's pipe for outputs, to which nothing prints, and announces that before and after its use.

    The pipe is named after the standard output that the worker gave. So there is none if a wrapper has led that
    elsewhere, and then the outputs are the wrapper's.
    """
    with open(os.dup(1), "wb") as stdout:
        path = f"{os.environ.get('BUTTERFLY_PIPES', os.devnull)}/pipe-{os.fstat(1).st_ino}"
        os.dup2(2, 1)
        if not os.access(path, os.W_OK):
            yield stdout
            return
        announcement = b"\0" + os.fsencode(path) + b"\n"
        with open(path, "wb") as pipe:
            os.write(stdout.fileno(), announcement)
            try:
                yield pipe
            finally:
                if os.environ.get("BUTTERFLY_RESIDENT") != "1":  # there, it would count among the program's last words
                    os.write(stdout.fileno(), announcement)


def _output(process: Process, task: Task) -> bytes:
    pid = os.getpid()
    try:
        output = process(task)
    except Exception:
        if os.getpid() != pid:
            _end_fork(traceback.format_exc())
        raise
    if os.getpid() != pid:
        _end_fork("a fork of a program's function must exit, and this one returned\n")
    try:
        return output if type(output) is bytes else memoryview(output).tobytes()
    except TypeError:
        raise TypeError(f"a program's function must return bytes, not {type(output).__name__}") from None


def _end_fork(why: str) -> None:
    """A fork that the function has made must not answer in its place, nor take the next task."""
    try:
        print(why, end="", file=sys.stderr, flush=True)
    finally:
        os._exit(1)


def _inputs(listed: Iterable[Mapping[str, Any]]) -> list[Input]:
    return [_input(line) for line in listed]


def _input(line: Mapping[str, Any]) -> Input:
    files = {name: Path(path) for name, path in line.get("files", {}).items()}
    return Input(line["stream"], line["frame"], Path(line["path"]) if "path" in line else None, line.get("missing"), files)


def _summary(error: Exception) -> str:
    """One line that says what went wrong, and where in the user's own code: the innermost call that is no library's."""
    ours = os.path.dirname(__file__)
    calls = traceback.extract_tb(error.__traceback__)
    theirs = [call for call in calls if os.path.dirname(call.filename) != ours] or calls
    where = next(call for call in reversed(theirs) if call.filename == theirs[0].filename or not _in_library(call.filename))
    first_line = str(error).strip().partition("\n")[0]
    return f"{type(error).__name__}: {first_line[:120]} ({where.filename}, line {where.lineno})"


def _in_library(file: str) -> bool:
    installed = {"site-packages", "dist-packages"}.intersection(Path(file).parts) or file.startswith(os.path.dirname(os.__file__))
    return bool(installed) or not file.endswith(".py")


def _flush() -> None:
    """What a task has printed belongs in its own log."""
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):  # the program has closed or replaced it
            stream.flush()


def _move_in(line: Mapping[str, Any]) -> None:
    """Gives a shared program's fork the directory and the log of its one task."""
    os.environ["BUTTERFLY_OUTPUT_DIR"] = line["output_dir"]
    with contextlib.suppress(OSError):  # scratch is full, or a container hides it; only a task that writes a file then fails
        os.mkdir(line["output_dir"])
        with open(line["log"], "ab") as log:
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)


def _task_from_environment() -> Task:
    """Takes what is unset as zero, so that a program can be tried from a shell."""
    env = {name.removeprefix("BUTTERFLY_"): value for name, value in os.environ.items() if name.startswith("BUTTERFLY_")}
    return Task(
        run=int(env.get("RUN", 0)),
        stream=env.get("STREAM", ""),
        frame=int(env.get("FRAME", 0)),
        pass_name=env.get("PASS", ""),
        attempt=env.get("ATTEMPT", ""),
        parameters=json.loads(env.get("PARAMETERS", "{}")) or {},
        data=b"" if "INPUTS" in env else sys.stdin.buffer.read(),
        inputs=_inputs(map(json.loads, Path(env["INPUTS"]).read_text().splitlines())) if "INPUTS" in env else [],
        files={name.removeprefix("FILE_"): Path(value) for name, value in env.items() if name.startswith("FILE_")},
    )


def _task_from_line(line: Mapping[str, Any], data: bytes) -> Task:
    return Task(
        run=line["run"],
        stream=line["stream"],
        frame=line["frame"],
        pass_name=line["pass"],
        attempt=line["attempt"],
        parameters=line["parameters"] or {},
        data=data,
        inputs=_inputs(line.get("inputs", [])),
        files={_variable(name): Path(path) for name, path in line.get("files", {}).items()},
    )


def _serve_one(process: Process, outputs: BinaryIO) -> None:
    """Status 0 means success here, so the process must not end with it unless the function has returned."""
    pid, mark, finished = os.getpid(), None, False
    try:
        try:
            task = _task_from_environment()
        finally:  # not sooner: until the input ends, the file belongs to a pipeline's earlier stage
            mark = _mark_unfinished()
        outputs.write(_output(process, task))
        outputs.flush()
        finished = True
    except SystemExit as leaving:
        as_success = leaving.code is None or (isinstance(leaving.code, int) and leaving.code % 256 == 0)
        if as_success and os.getpid() == pid:  # a fork of the function may end as it likes
            raise RuntimeError("a program's function must return bytes, and this one called sys.exit") from leaving
        raise
    except Exception as error:
        error.add_note(_summary(error))  # the worker takes the last line for the cause
        raise
    finally:
        if mark and os.getpid() == pid:
            _unmark(mark, finished)


def _mark_unfinished() -> Path | None:
    """Makes the file that tells the worker of an exit which Python never sees, such as `os._exit` or a Fortran library's STOP."""
    try:
        mark = Path(os.environ["BUTTERFLY_UNFINISHED"])
        if mark.exists() and mark.stat().st_size > 0:  # an earlier try has failed
            mark.unlink()
        mark.touch(exist_ok=False)
    except (KeyError, OSError):  # from a shell, in a container, or if a program that called this one has made it
        return None
    return mark


def _unmark(mark: Path, finished: bool) -> None:
    """After a failure the file stays, since a wrapper may hide the exit status."""
    if finished:
        mark.unlink(missing_ok=True)
    else:
        with contextlib.suppress(OSError):  # if it stays empty, it still fails the task
            mark.write_text("failed")


def _serve_resident(process: Process, tasks: BinaryIO, answers: BinaryIO) -> None:
    for text in tasks:
        line = json.loads(text)
        data = tasks.read(line["size"])
        if len(data) != line["size"]:
            raise EOFError("the worker hung up in the middle of a frame")
        answer: dict[str, object]
        try:
            if "log" in line:
                _move_in(line)
            output = _output(process, _task_from_line(line, data))
            answer = {"size": len(output)}
        except Exception as error:
            traceback.print_exc()
            output, answer = b"", {"error": _summary(error)}
        _flush()
        answers.writelines([json.dumps({"attempt": line["attempt"], **answer}).encode(), b"\n", output])
        answers.flush()


def _serve_shared(process: Process, setup: Setup | None) -> None:
    def load_and_serve(control: socket.socket, settings: Settings | None) -> None:
        if setup and settings:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # for the sake of its subprocesses
            with contextlib.suppress(Exception, SystemExit):  # each task then tries for itself, and says why it fails
                setup(settings)
        _fork_for_each_task(process, control)

    if setup:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        _serve_by_settings(socket.socket(fileno=3), load_and_serve)
    else:
        _fork_for_each_task(process, socket.socket(fileno=3))


def _fork_for_each_task(process: Process, control: socket.socket) -> None:
    """Tasks so run on separate cores, and share what was loaded before."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel then reaps the forks
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as worker:
            _flush()
            if os.fork() != 0:
                continue
            status = 1  # it matters only to a fork of the function, which comes this way when it exits
            try:
                control.close()
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # or the task's own subprocesses would all seem to succeed
                worker.setblocking(True)
                _serve_guarded(process, worker)
                status = 0
            except SystemExit as leaving:
                status = leaving.code % 256 if isinstance(leaving.code, int) else int(leaving.code is not None)
            finally:
                os._exit(status)


def _serve_guarded(process: Process, worker: socket.socket) -> None:
    """Runs a task in a further fork, and kills that with all that it has started once the worker hangs up.

    A thread could not, since a library may never let Python run again.
    """
    os.setpgid(0, 0)  # so that this outlives a kill of the program's group, which would miss the task's
    ended, running = os.pipe()
    if (task := os.fork()) == 0:
        os.setpgid(0, 0)
        _serve_resident(process, worker.makefile("rb"), worker.makefile("wb"))
        return
    os.close(running)
    with contextlib.suppress(OSError):  # the task was first
        os.setpgid(task, task)
    events = select.poll()
    events.register(ended, select.POLLIN)
    events.register(worker, getattr(select, "POLLRDHUP", select.POLLHUP))
    events.poll()
    os.killpg(task, signal.SIGKILL)
    os.waitpid(task, 0)


def _serve_by_settings(control: socket.socket, serve: Callable[[socket.socket, Settings | None], None]) -> None:
    """Hands each of a shared program's tasks to a fork that serves all those with its settings.

    So one pass's setup holds up no other pass, even if it hangs or crashes, and its memory goes with that fork.
    """
    forks: dict[Settings | None, socket.socket] = {}  # the last used last
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as worker:
            settings = _peek(worker)
            fork = forks.pop(settings, None)
            if fork is None or not _hand(fork, worker):
                fork = _start(serve, settings, [control, worker, *forks.values()])
                _hand(fork, worker)
            forks[settings] = fork
            if len(forks) > KEPT:
                forks.pop(next(iter(forks))).close()


def _peek(worker: socket.socket) -> Settings | None:
    """A task whose line is too long for the socket, since it has thousands of inputs, must load for itself."""
    worker.setblocking(True)
    try:
        line: dict[str, Any] = json.loads(worker.recv(1 << 18, socket.MSG_PEEK).partition(b"\n")[0])
    except (OSError, ValueError):
        return None
    return Settings(line["parameters"] or {}, {_variable(name): Path(path) for name, path in line.get("files", {}).items()})


def _hand(fork: socket.socket, worker: socket.socket) -> bool:
    try:
        socket.send_fds(fork, [b"\0"], [worker.fileno()])
    except OSError:  # it has died
        fork.close()
        return False
    return True


def _start(
    serve: Callable[[socket.socket, Settings | None], None], settings: Settings | None, not_its_own: list[socket.socket]
) -> socket.socket:
    ours, theirs = socket.socketpair()
    if os.fork() != 0:
        theirs.close()
        return ours
    try:
        for other in (ours, *not_its_own):
            other.close()
        serve(theirs, settings)
        with contextlib.suppress(ChildProcessError):  # SIGCHLD is ignored, so this waits for all its tasks
            os.wait()
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)
