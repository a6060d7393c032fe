"""Turns a function into a processing program, for one frame, resident or shared. docs/resident-programs.md has the protocols.

This file imports only the standard library, and works outside its package.
"""

import concurrent.futures
import contextlib
import copy
import ctypes
import fcntl
import functools
import gc
import io
import itertools
import json
import os
import pickle
import random
import re
import select
import shutil
import signal
import socket
import stat
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, Literal

# For how many seconds a process that a task has started may outlive it, as in the worker.
_LINGER_LIMIT = 5
# The descriptors that a shared program's forks are meant to have in common.
_common: set[int] = {0, 1, 2}
# A buffer's format names a record's fields between colons. Z is a pointer unless it begins a complex number.
_FIELD_NAME = re.compile(":[^:]*:")
_POINTER = re.compile("[OPXz&]|Z(?![efdg])")


def _variable(name: str) -> str:
    return re.sub("[^A-Z0-9]", "_", name.upper())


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
    attributes: Mapping[str, str] = field(default_factory=dict, hash=False)
    """What its sender said about it, if it is a frame."""

    def read(self) -> bytes:
        if self.path is None:
            raise LookupError(f"frame {self.frame} of stream {self.stream} is {self.missing}")
        return self.path.read_bytes()


class _Data:
    """A field of bytes, which may be given as a function that reads them when they are first wanted."""

    def __get__(self, task: "Task | None", _: object = None) -> bytes:
        if task is None:
            return b""
        if callable(read := vars(task)["data"]):
            vars(task)["data"] = read()
        data: bytes = vars(task)["data"]
        return data

    def __set__(self, task: "Task", data: bytes | Callable[[], bytes]) -> None:
        vars(task)["data"] = data


@dataclass(frozen=True)
class Task:
    """One frame to process or, in a pass that sets `groups`, `span` or `input`, one group of streams over one span of frames."""

    run: int = 0
    stream: str = ""
    frame: int = 0
    pass_name: str = ""
    attempt: str = ""
    parameters: Mapping[str, str] = field(default_factory=dict)
    data: _Data = _Data()
    """The frame. It is empty if the task has `inputs`, unless a wrapper has put something on standard input."""
    inputs: list[Input] = field(default_factory=list)
    loaded: Any = field(default=None, kw_only=True)
    """What the `setup` that was given to `serve` has returned for the pass."""
    files: Mapping[str, Path] = field(default_factory=dict)
    """Where the pass's files are, by their names in capitals. `file` takes the name as the pass gave it."""
    attributes: Mapping[str, str] = field(default_factory=dict, kw_only=True)
    """What the frame's sender said about it, such as its "name" and "time". In a task of several inputs, each has its own."""
    _output_dir: Path | None = field(default=None, kw_only=True, repr=False)

    @property
    def output_dir(self) -> Path:
        """Files that the task writes here are committed with its output. From a shell, it is the working directory."""
        if self._output_dir:
            return self._output_dir
        return Path(os.environ["BUTTERFLY_OUTPUT_DIR"] if self.attempt else os.environ.get("BUTTERFLY_OUTPUT_DIR", "."))

    def file(self, name: str) -> Path:
        return self.files[_variable(name)]


Process = Callable[[Task], bytes]
Setup = Callable[[Settings], object]


def serve(process: Process, *, setup: Setup | None = None, generators: Literal["fresh", "inherited"] | None = None) -> None:
    """Calls `process` for each task that the worker gives this program, and returns when there are no more.

    What it returns is the task's output, and an exception or an exit fails the task. A shared program calls it in a fork for each task.
    From here on all that is printed to standard output, also by C++ libraries, goes to standard error.
    What was printed before is no part of an output either. If a wrapper may already have read it, the task fails.

    `setup` loads what all of a pass's tasks need, and they find the outcome in `loaded`. They must not change it.
    A process calls it once, since the worker then starts another process for other `Settings`. If it raises, the process ends.

    `generators` is for a shared program whose tasks draw from a random generator that the script or its `setup` has made.
    With "fresh", each task finds those seeded anew by the system. With "inherited", each finds them as the script left them.
    With neither, a task that draws from one without seeding it first fails.
    """
    if generators not in ("fresh", "inherited", None):
        raise ValueError(f'generators must be "fresh" or "inherited", not {generators!r}')
    with _take_standard_output() as outputs:
        if os.environ.get("BUTTERFLY_SHARED") == "1":
            control = socket.socket(fileno=3)
            if setup:
                control.send(b"S")  # tells the worker to give this process the tasks of one set of settings only
                process = _after_setup(process, setup, _first_settings(required=True))
            _serve_shared(functools.partial(_apart, process, _Generators(generators)), control)
        elif os.environ.get("BUTTERFLY_RESIDENT") == "1":
            with _take_standard_input() as tasks:
                if setup:
                    process = _after_setup(process, setup, _first_settings(required=False))
                _flush()
                _serve_resident(process, _Jobs(), tasks, outputs, has_setup=setup is not None)
        else:
            _serve_one(_after_setup(process, setup, None) if setup else process, outputs)


def _settings(parameters: Mapping[str, str] | None, files: Mapping[str, str] | None) -> Settings:
    return Settings(parameters or {}, {_variable(name): _path(path) for name, path in (files or {}).items()})


def _first_settings(required: bool) -> Settings | None:
    """Those of the task for which the worker has started this process. A container may not have been given the variables."""
    names = ("BUTTERFLY_SETUP", "BUTTERFLY_SETUP_FILES")
    if all(name in os.environ for name in names):
        return _settings(*(json.loads(os.fsencode(os.environ[name])) for name in names))
    if required:
        raise RuntimeError("a shared program's setup needs $BUTTERFLY_SETUP and $BUTTERFLY_SETUP_FILES: have its wrapper pass them on")
    return None


def _after_setup(process: Process, setup: Setup, first: Settings | None) -> Process:
    """Calls `setup` now if the settings are known, so that the worker counts it as loading. Otherwise the first task calls it."""
    loads: dict[Settings, object] = {}

    def loaded_for(settings: Settings) -> object:
        if not loads:
            loads[settings] = setup(copy.deepcopy(settings))
        if settings not in loads:
            raise RuntimeError("this process has called its setup for other parameters or files")
        return loads[settings]

    def process_with_load(task: Task) -> bytes:
        object.__setattr__(task := copy.copy(task), "loaded", loaded_for(Settings(dict(task.parameters), dict(task.files))))
        return process(task)

    if first is not None:
        with _noting_cause():
            loaded_for(first)
    return process_with_load


@contextlib.contextmanager
def _noting_cause() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        error.add_note(_summary(error))  # the worker takes the last line for the cause
        raise


def _descriptors() -> Iterator[tuple[int, int, os.stat_result]]:
    """Yields each open descriptor, with its flags and its file's status."""
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):  # it was the listing's own
            yield descriptor, fcntl.fcntl(descriptor, fcntl.F_GETFL), os.fstat(descriptor)


@contextlib.contextmanager
def _take_standard_input() -> Iterator[BinaryIO]:
    """Leaves an empty pipe for any tool that reads it. With /dev/null, the worker would take the program for a shell's background job."""
    with open(os.dup(sys.stdin.fileno()), "rb") as tasks:
        empty, writer = os.pipe()
        os.close(writer)
        _put_at(sys.stdin.fileno(), empty)
        yield tasks


@contextlib.contextmanager
def _take_standard_output() -> Iterator[BinaryIO]:
    """Gives the worker's pipe for outputs, to which nothing prints, and announces that before and after its use.

    The pipe is named after the standard output that the worker gave. So there is none if a wrapper has led that
    elsewhere, and then the outputs are the wrapper's.
    """
    if descriptor := os.environ.pop("BUTTERFLY_OUTPUT_FD", None):
        os.set_inheritable(int(descriptor), False)
        os.dup2(2, 1)
        with open(int(descriptor), "wb") as named:
            yield named
        return
    with open(os.dup(1), "wb") as stdout:
        path = f"{os.environ.get('BUTTERFLY_PIPES', os.devnull)}/pipe-{os.fstat(1).st_ino}"
        os.dup2(2, 1)
        if not os.access(path, os.W_OK):
            _check_nothing_printed(stdout.fileno())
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


def _check_nothing_printed(stdout: int) -> None:
    """Fails a program for one task if a banner may already be in the standard output that is to carry its output.

    A pipe does not say what it has carried, so this goes by Linux's count of all that the process has written.
    """
    if "BUTTERFLY_ATTEMPT" not in os.environ or (stat.S_ISREG((status := os.fstat(stdout)).st_mode) and status.st_size == 0):
        return
    written = _written()
    if written > 0 and written != _bytecode_written():
        with contextlib.suppress(KeyError, OSError):  # the worker then finds it in the log
            Path(os.environ["BUTTERFLY_UNFINISHED"]).write_text(_BANNER_REFUSAL)
        raise SystemExit(_BANNER_REFUSAL)


def _written() -> int:
    """The bytes that this program and its ended children have written. The worker notes those of a shell that has become it."""
    count = 0
    with contextlib.suppress(KeyError, OSError):  # only Linux counts them, and mostly there is no note
        count = int(Path("/proc/self/io").read_text().split()[3])
        count -= int(os.readlink(os.environ["BUTTERFLY_UNFINISHED"] + f"-{os.getpid()}").split()[0])
    return count


# The worker knows this text, and fails the task whatever a wrapper makes of the exit status.
_BANNER_REFUSAL = (
    "butterfly: the program wrote something before it began to serve, which a wrapper may have taken for output: "
    "start it as `BUTTERFLY_OUTPUT_FD=3 PROGRAM 3>&1 >&2`"
)


def _bytecode_written() -> int:
    """The size of the files in __pycache__ that Python has written for this process's modules."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    started = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + (ticks - 1) / os.sysconf("SC_CLK_TCK")
    paths = {vars(module).get("__cached__") for module in list(sys.modules.values()) if type(module) is type(sys)}
    statuses = [os.stat(path) for path in paths if path and os.path.exists(path)]
    return sum(status.st_size for status in statuses if status.st_mtime >= started)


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
        return as_bytes(output)
    except TypeError as error:
        raise TypeError(f"a program's function must return bytes, not {type(output).__name__}") from error


def as_bytes(value: Any) -> bytes:
    """The value's bytes, which are copied unless it is `bytes`. Raises TypeError if they are not its contents."""
    if type(value) is bytes:
        return value
    with memoryview(value) as view:
        if _POINTER.search(_FIELD_NAME.sub("", view.format)):
            raise TypeError(f"this {type(value).__name__} holds only the addresses of objects: give it a numeric type, or serialize it")
        return view.tobytes()


def _end_fork(why: str) -> None:
    """A fork that the function has made must not answer in its place, nor take the next task."""
    try:
        print(why, end="", file=sys.stderr, flush=True)
    finally:
        os._exit(1)


def _inputs(listed: Iterable[Mapping[str, Any]]) -> list[Input]:
    return [_input(line) for line in listed]


def _path(text: str) -> Path:
    """The worker writes UTF-8, whatever the locale is."""
    return Path(os.fsdecode(text.encode()))


def _input(line: Mapping[str, Any]) -> Input:
    files = {name: _path(path) for name, path in line.get("files", {}).items()}
    path = _path(line["path"]) if "path" in line else None
    return Input(line["stream"], line["frame"], path, line.get("missing"), files, line.get("attributes", {}))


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
    ctypes.pythonapi.fflush(None)


def _move_in(line: Mapping[str, Any]) -> None:
    """Gives a shared program's fork the directory and the log of its one task."""
    os.environ["BUTTERFLY_OUTPUT_DIR"] = str(_path(line["output_dir"]))
    with contextlib.suppress(OSError):  # scratch is full, or a container hides it; only a task that writes a file then fails
        os.mkdir(_path(line["output_dir"]))
        with open(_path(line["log"]), "ab") as log:
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)


def _beside_inputs() -> bytes | Callable[[], bytes]:
    """With inputs, standard input is a wrapper's. It may have put one of them there, or be reading a list from it.

    So a file keeps its position, and a pipe is read only on demand.
    """
    if sys.stdin is None or stat.S_ISCHR(mode := os.fstat(0).st_mode):
        return b""
    if not stat.S_ISREG(mode):
        return functools.partial(_read_pipe, os.getpid())
    position, data = os.lseek(0, 0, os.SEEK_CUR), sys.stdin.buffer.read()
    os.lseek(0, position, os.SEEK_SET)
    return data


def _read_pipe(process: int) -> bytes:
    if os.getpid() != process:
        raise RuntimeError("use task.data before the task is handed to another process, since it comes through a pipe")
    return sys.stdin.buffer.read()


def _task_from_environment() -> Task:
    """Takes what is unset as zero, so that a program can be tried from a shell."""
    env = {name.removeprefix("BUTTERFLY_"): value for name, value in os.environ.items() if name.startswith("BUTTERFLY_")}
    return Task(
        run=int(env.get("RUN", 0)),
        stream=env.get("STREAM", ""),
        frame=int(env.get("FRAME", 0)),
        pass_name=env.get("PASS", ""),
        attempt=env.get("ATTEMPT", ""),
        parameters=json.loads(os.fsencode(env.get("PARAMETERS", "{}"))) or {},
        attributes=json.loads(os.fsencode(env.get("ATTRIBUTES") or "{}")),
        data=_beside_inputs() if "INPUTS" in env else sys.stdin.buffer.read(),
        inputs=_inputs(map(json.loads, Path(env["INPUTS"]).read_bytes().splitlines())) if "INPUTS" in env else [],
        files={name.removeprefix("FILE_"): Path(value) for name, value in env.items() if name.startswith("FILE_")},
    )


def _task_from_line(line: Mapping[str, Any], data: bytes) -> Task:
    settings = _settings(line["parameters"], line.get("files"))
    return Task(
        run=line["run"],
        stream=line["stream"],
        frame=line["frame"],
        pass_name=line["pass"],
        attempt=line["attempt"],
        parameters=settings.parameters,
        data=data,
        inputs=_inputs(line.get("inputs", [])),
        files=settings.files,
        attributes=line.get("attributes", {}),
        _output_dir=_path(line["output_dir"]) if "output_dir" in line else None,
    )


def _serve_one(process: Process, outputs: BinaryIO) -> None:
    """Status 0 means success here, so the process must not end with it unless the function has returned."""
    pid, unmark, finished = os.getpid(), None, False
    try:
        try:
            task = _task_from_environment()
        finally:  # not sooner: until the input ends, the file belongs to a pipeline's earlier stage
            unmark = _mark_unfinished()
        with _noting_cause():
            outputs.write(_output(process, task))
        outputs.flush()
        finished = True
    except SystemExit as leaving:
        as_success = leaving.code is None or (isinstance(leaving.code, int) and leaving.code % 256 == 0)
        if as_success and os.getpid() == pid:  # a fork of the function may end as it likes
            raise RuntimeError("a program's function must return bytes, and this one called sys.exit") from leaving
        raise
    finally:
        if unmark and os.getpid() == pid:
            unmark(finished)


def _mark_unfinished() -> Callable[[bool], object] | None:
    """Makes the file that tells the worker of an exit which Python never sees, such as `os._exit` or a Fortran library's STOP."""
    try:
        mark = Path(os.environ["BUTTERFLY_UNFINISHED"])
        if mark.exists() and mark.stat().st_size > 0:  # an earlier try has failed
            mark.unlink()
        mark.touch(exist_ok=False)
    except (KeyError, FileExistsError):  # from a shell, or if a program that called this one has made it
        return None
    except OSError:  # a container hides the scratch directory
        log = os.dup(2)  # the function may lead standard error elsewhere
        os.write(log, b"butterfly: the function has begun\n")
        return lambda finished: finished and os.write(log, b"butterfly: the function has returned\n")
    return functools.partial(_unmark, mark)


def _unmark(mark: Path, finished: bool) -> None:
    """After a failure the file stays, since a wrapper may hide the exit status."""
    if finished:
        mark.unlink(missing_ok=True)
    else:
        with contextlib.suppress(OSError):  # if it stays empty, it still fails the task
            mark.write_text("failed")


class _FrameMemory:
    """Reads each frame into the memory of the one before, unless the program has kept that. New pages cost more than the copy."""

    def __init__(self) -> None:
        self._last = b""

    def read(self, tasks: Any, size: int) -> bytes:
        if not self._last or sys.getrefcount(self._last) > 2:
            self._last = b""  # or both frames would be in memory
            self._last = bytes(tasks.read(size))
            return self._last
        # A BytesIO takes bytes over, and gives them up, without a copy. It writes in place only if nobody else has them.
        memory, self._last = io.BytesIO(self._last), b""
        if memory.seek(0, io.SEEK_END) <= size:  # it must be cut back, which makes Python forget the last frame's hash
            memory.seek(size)
            memory.write(b"\0")
        with memory.getbuffer() as whole, whole[:size] as frame:
            filled = tasks.readinto(frame)
        memory.truncate(filled)
        self._last = memory.getvalue()
        return self._last


def _serve_resident(process: Process, jobs: "_Jobs", tasks: BinaryIO, answers: BinaryIO, has_setup: bool = False) -> None:
    memory = _FrameMemory()
    for text in tasks:
        line = json.loads(text)
        data = memory.read(tasks, line["size"])
        if len(data) != line["size"]:
            raise EOFError("the worker hung up in the middle of a frame")
        answer: dict[str, object] = {"attempt": line["attempt"]} | ({"setup": True} if has_setup else {})
        jobs.begin_task()
        try:
            if "log" in line:
                _move_in(line)
            output = _output(process, _task_from_line(line, data))
            answer["size"] = len(output)
            jobs.wait()
            if "log" in line and not jobs.has_new_pool():
                _await_children()
        except Exception as error:
            traceback.print_exc()
            output, answer["error"] = b"", _summary(error)
        if jobs.has_new_pool():
            answer["pool"] = True
        _flush()
        answers.writelines([json.dumps(answer).encode(), b"\n", output])
        answers.flush()
        del data, output  # which may be the frame


class _Jobs:
    """The threads, futures and processes of `multiprocessing` that a task has begun.

    Python would wait for them before it exits, so a task that is one of many waits before it answers. They may be writing its files.
    """

    def __init__(self) -> None:
        self._earlier: set[object] = set()
        self._tracker: int | None = None
        self._futures: set[concurrent.futures.Future[Any]] = set()
        for name in ("ThreadPoolExecutor", "ProcessPoolExecutor"):
            self._note_futures_of(getattr(concurrent.futures, name))

    def _note_futures_of(self, executor: Any) -> None:
        submit = executor.submit

        @functools.wraps(submit)
        def noting_submit(*arguments: Any, **named: Any) -> Any:
            self._futures.add(future := submit(*arguments, **named))
            future.add_done_callback(self._futures.discard)
            return future

        executor.submit = noting_submit

    def begin_task(self) -> None:
        self._earlier, self._tracker = set(_threads_and_children()), _tracker()
        self._futures.clear()

    def wait(self) -> None:
        """It has no limit but the program's `timeout`, so the log says what a task that hangs here is waiting for."""
        for seconds in itertools.count():
            threads_and_children = [each for each in self._new() if not each.daemon and not _is_of_a_pool(each)]
            futures = self._futures.copy()
            if not threads_and_children and not futures:
                return
            if seconds == 10:
                print("the function has returned, and the task waits for", *threads_and_children, *futures, file=sys.stderr, flush=True)
            if futures:
                concurrent.futures.wait(futures, 1)
            else:
                threads_and_children[0].join(1)

    def has_new_pool(self) -> bool:
        """Whether the task has started processes that rightly outlive it."""
        children = [each for each in self._new() if not isinstance(each, threading.Thread)]
        return _tracker() != self._tracker or any(each.daemon or _is_of_a_pool(each) for each in children)

    def _new(self) -> list[Any]:
        return [each for each in _threads_and_children() if each not in self._earlier]


def _threads_and_children() -> list[Any]:
    children = sys.modules["multiprocessing"].active_children()  # ProcessPoolExecutor has imported it
    return [*threading.enumerate(), *(child for child in children if child._parent_pid == os.getpid())]  # a fork has its parent's list


def _tracker() -> int | None:
    """The process with which `multiprocessing` cleans up shared memory. It lasts as long as its parent."""
    module = sys.modules.get("multiprocessing.resource_tracker")
    return module._resource_tracker._pid if module else None


def _await_children() -> None:
    """Does for a shared task's fork what the worker does for a resident process. They are killed once the task is answered."""
    due = time.monotonic() + _LINGER_LIMIT
    with contextlib.suppress(ChildProcessError):
        while time.monotonic() < due:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                time.sleep(0.01)
        raise RuntimeError("a process that the task has started is still running, so its files may not be whole: wait for it")


def _is_of_a_pool(job: Any) -> bool:
    """An executor's threads and processes last until it is shut down, and so does a manager's process, by its finalizer."""
    if not isinstance(job, threading.Thread):
        finalizers = list(sys.modules["multiprocessing.util"]._finalizer_registry.values())
        is_finalized = any(argument is job for finalizer in finalizers for argument in finalizer._args or ())
        return is_finalized or any(job.pid in getattr(thread, "processes", ()) for thread in threading.enumerate())
    return hasattr(job, "processes") or job in sys.modules["concurrent.futures.thread"]._threads_queues


def _serve_shared(process: Process, control: socket.socket) -> None:
    """Forks for each task. Tasks so run on separate cores, and share what was loaded before."""
    jobs = _Jobs()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel then reaps the forks
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as worker:
            _flush()
            if os.fork() != 0:
                continue
            status = 1  # it matters only to a fork of the function, which comes this way when it exits
            try:
                _common.add(worker.fileno())
                control.close()
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # or the task's own subprocesses would all seem to succeed
                worker.setblocking(True)
                _serve_guarded(process, jobs, worker)
                status = 0
            except SystemExit as leaving:
                status = leaving.code % 256 if isinstance(leaving.code, int) else int(leaving.code is not None)
            finally:
                os._exit(status)


def _apart(process: Process, generators: "_Generators", task: Task) -> bytes:
    """Runs a task without what its fork would have in common with other tasks'."""
    _reopen_files()
    for descriptor in (channels := _channels()):
        _put_at(descriptor, os.open("/", os.O_RDONLY))  # a directory can be neither read nor written
    generators.begin_task()
    try:
        output = process(task)
    except Exception as error:
        if channels:
            error.add_note(
                "A shared program's task cannot use a pipe, a connection or a pool that was made before it: make it in the task."
            )
        raise
    generators.check_undrawn()
    return output


def _channels() -> list[int]:
    """The pipes and connections from which forks would take each other's bytes."""
    readable = [(each, status.st_mode) for each, flags, status in _descriptors() if flags & os.O_ACCMODE != os.O_WRONLY]
    return [
        each for each, mode in readable if each not in _common and (stat.S_ISFIFO(mode) or (stat.S_ISSOCK(mode) and _is_connection(each)))
    ]


def _reopen_files() -> None:
    """Forks have one position in each open file. So this one opens them anew, and copies a nameless one for scratch."""
    for descriptor, flags, status in list(_descriptors()):
        if descriptor not in _common and stat.S_ISREG(status.st_mode) and flags & os.O_ACCMODE != os.O_WRONLY:
            _put_at(descriptor, _reopen(descriptor, flags, is_scratch=status.st_nlink == 0 and flags & os.O_ACCMODE == os.O_RDWR))


def _put_at(descriptor: int, other: int) -> None:
    os.dup2(other, descriptor, inheritable=os.get_inheritable(descriptor))
    os.close(other)


def _reopen(descriptor: int, flags: int, is_scratch: bool) -> int:
    position, anew = os.lseek(descriptor, 0, os.SEEK_CUR), os.open(f"/dev/fd/{descriptor}", flags & os.O_ACCMODE)
    if is_scratch and not _is_mapped(os.fstat(anew).st_ino):
        with open(anew, "rb") as original, tempfile.TemporaryFile() as own:
            shutil.copyfileobj(original, own)
            anew = os.dup(own.fileno())
    fcntl.fcntl(anew, fcntl.F_SETFL, flags)
    os.lseek(anew, position, os.SEEK_SET)
    return anew


def _is_mapped(inode: int) -> bool:
    """Such a file is shared memory. Where nothing says so, it may be."""
    with contextlib.suppress(OSError), open("/proc/self/maps", "rb") as maps:
        return any(int(line.split()[4]) == inode for line in maps)
    return True


def _is_connection(descriptor: int) -> bool:
    with socket.socket(fileno=os.dup(descriptor)) as borrowed:
        return borrowed.type != socket.SOCK_DGRAM


@dataclass
class _Generator:
    """A source of random numbers that is older than a shared program's forks, each of which gets a copy."""

    name: str
    state: Callable[[], object]
    reseed: Callable[[], object]
    has_system_seed: bool = False  # as far as it remembers


class _Generators:
    """Applies the argument `generators` of `serve`. It is made before the forks, and each task's fork calls `begin_task`."""

    def __init__(self, choice: str | None) -> None:
        self._choice, self._all, self._random_state = choice, _find_generators(), random.getstate()
        self._watched: dict[int, object] = {}  # the state of each from which the task must not draw
        self._drawn: set[str] = set()

    def begin_task(self) -> None:
        if self._choice == "inherited":
            random.setstate(self._random_state)  # Python seeds this one anew in a fork
            return
        for generator in self._all.values():
            if self._choice == "fresh" or generator.has_system_seed:  # since a draw from a copy, or in a child process, is not seen
                generator.reseed()
        if self._choice is None:
            self._watched = {key: generator.state() for key, generator in self._all.items()}
            self._hook(random.Random, None, "seed", "setstate")
            self._hook(random, vars(random)["_inst"], "seed", "setstate")
            if numpy_random := sys.modules.get("numpy.random"):
                self._hook(numpy_random, numpy_random.mtrand._rand._bit_generator, "seed", "set_state")

    def _hook(self, owner: Any, generator: object, seed: str, set_state: str) -> None:
        """Lets the task draw from a generator once it has seeded it. A state that it puts back may be the inherited one."""

        def replace(name: str, original: Callable[..., object]) -> None:
            def hooked(*arguments: Any, **named: Any) -> object:
                key = id(generator or arguments[0])
                self._note_draws(key)
                result = original(*arguments, **named)
                self._watched.pop(key, None)
                if name == set_state and key in self._all:
                    self._watched[key] = self._all[key].state()
                return result

            setattr(owner, name, hooked)

        for name in (seed, set_state):
            replace(name, getattr(owner, name))

    def _note_draws(self, key: int) -> None:
        if key in self._watched and self._watched[key] != self._all[key].state():
            self._drawn.add(self._all[key].name)

    def check_undrawn(self) -> None:
        for key in list(self._watched):
            self._note_draws(key)
        if self._drawn:
            raise RuntimeError(
                'give `serve` generators="fresh" for new numbers in each task, or generators="inherited" for the same\n'
                f"This shared task has drawn from a generator that is older than the task: {', '.join(sorted(self._drawn))}"
            )


def _find_generators() -> dict[int, _Generator]:
    """By `id`. Those of `random` and numpy are found wherever they are, and other libraries' global ones by name."""
    numpy_random = sys.modules.get("numpy.random")
    was_frozen = gc.get_freeze_count() > 0
    gc.unfreeze()
    everything = gc.get_objects()
    if was_frozen:
        gc.freeze()
    found: dict[int, _Generator] = {}
    for each in everything:
        if issubclass(type(each), random.Random) and not issubclass(type(each), random.SystemRandom):
            found[id(each)] = _Generator("random", each.getstate, each.seed)
        elif numpy_random and issubclass(type(each), (numpy_random.BitGenerator, numpy_random.SeedSequence)):
            found[id(each)] = _numpy_generator(each)
    return found | {id(each): each for each in _global_generators()}


def _numpy_generator(made: Any) -> _Generator:
    """It is a BitGenerator or a SeedSequence. The state of the latter counts the generators that it has spawned."""
    entropy = getattr(getattr(made, "_seed_seq", made), "entropy", None)
    is_long = isinstance(entropy, int) and entropy.bit_length() > 96  # numpy takes 128 bits from the system
    return _Generator("numpy", lambda: pickle.dumps((made.state, getattr(made, "_seed_seq", None))), made.__init__, is_long)


def _global_generators() -> Iterator[_Generator]:
    def new_seed() -> int:
        return int.from_bytes(os.urandom(4))

    libc = ctypes.CDLL(None)
    libc.initstate.restype = libc.setstate.restype = ctypes.c_void_p
    unseeded = ctypes.create_string_buffer(128)

    def state_of_rand() -> bytes:
        """The C library shows its state only when it is given another, which this fills as at the start of a process."""
        state = ctypes.c_void_p(libc.initstate(1, unseeded, ctypes.c_size_t(len(unseeded))))
        libc.setstate(state)
        return ctypes.string_at(state, len(unseeded))

    # If C's or ROOT's is still as it starts, a process for one task would draw the same numbers as a fork.
    if state_of_rand() != unseeded.raw:
        yield _Generator("C's rand", state_of_rand, lambda: libc.srandom(new_seed()))
    if torch := sys.modules.get("torch"):
        yield _Generator("torch", lambda: bytes(torch.get_rng_state().tolist()), torch.seed)
    if (root := sys.modules.get("ROOT")) and root.gRandom.GetSeed() != root.TRandom3().GetSeed():
        yield _Generator("ROOT's gRandom", lambda: root.gRandom.GetSeed(), lambda: root.gRandom.SetSeed(0))


def _serve_guarded(process: Process, jobs: _Jobs, worker: socket.socket) -> None:
    """Runs a task in a further fork, and kills that with all that it has started once the worker hangs up.

    A thread could not, since a library may never let Python run again.
    """
    os.setpgid(0, 0)  # so that this outlives a kill of the program's group, which would miss the task's
    ended, running = os.pipe()
    if (task := os.fork()) == 0:
        os.setpgid(0, 0)
        os.close(ended)
        _serve_resident(process, jobs, worker.makefile("rb"), worker.makefile("wb"))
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
