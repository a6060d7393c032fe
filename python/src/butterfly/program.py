"""Turns a function into a processing program, of any of the conventions in docs/programs.md.

This file imports only the standard library, and works outside its package.
"""

import contextlib
import copy
import ctypes
import dis
import fcntl
import functools
import gc
import json
import os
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
import types
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO

KEPT = 8
"""For how many settings a process keeps what it has loaded."""

# In seconds: how far the times of files may lag behind the clock.
_TICK = 0.01
_STARTED = time.time() - _TICK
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


def serve(process: Process, *, setup: Setup | None = None) -> None:
    """Calls `process` for each task that the worker gives this program, and returns when there are no more.

    What it returns is the task's output, and an exception or an exit fails the task. A shared program calls it in a fork for each task.
    From here on all that is printed to standard output, also by C++ libraries, goes to standard error.
    What was printed before is no part of an output either, unless a wrapper reads the program's standard output.

    `setup` loads what all of a pass's tasks need. A process calls it once for each of the `Settings` that it meets, and their
    tasks find the outcome in `loaded`. They must not change it. If it raises, the task fails, and the next tries again.
    If one setup replaces scratch files that another has written, that one is called again before its next task.
    """
    if setup:
        setups = _Setups(setup)
        setup, process = setups.get, functools.partial(setups.serve, process)
    with _take_standard_output() as outputs:
        if os.environ.get("BUTTERFLY_SHARED") == "1":
            _serve_shared(process, setup)
        elif os.environ.get("BUTTERFLY_RESIDENT") == "1":
            _flush()
            with _take_standard_input() as tasks:
                _serve_resident(process, tasks, outputs)
        else:
            _serve_one(process, outputs)


@dataclass
class _Load:
    """What a setup has returned, and the content of each scratch file that it has written."""

    value: object
    written: dict[str, object]
    checked: int  # after how many beginnings and ends of setups those were last found whole


def _common_file() -> int:
    with tempfile.NamedTemporaryFile() as file:
        _common.add(descriptor := os.open(file.name, os.O_RDWR | os.O_APPEND))
    return descriptor


class _Names:
    """The files that Python has made anew for the last setup of a shared program's fork.

    Each has a byte of a common file, which is locked while the setup runs. Another that finds it locked adds its number there.
    """

    def __init__(self) -> None:
        self._file, self._since, self._is_noting = _common_file(), 0, False
        self._own: set[int] = set()
        self._is_hooked = os.environ.get("BUTTERFLY_SHARED") != "1"  # no other program's setups overlap

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        if not self._is_hooked:
            sys.addaudithook(self._hear)
        self._own, self._since, self._is_noting, self._is_hooked = set(), os.fstat(self._file).st_size, True, True
        try:
            yield
        finally:
            self._is_noting = False
            fcntl.lockf(self._file, fcntl.LOCK_UN)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_noting:
            return
        if event == "open" and arguments[2] & (os.O_TRUNC | os.O_EXCL) and not isinstance(arguments[0], int):
            self._claim(self._number(arguments[0]))
        elif event in ("os.rename", "os.link", "os.symlink"):
            self._claim(self._number(arguments[1]))

    def _claim(self, number: int) -> None:
        self._own.add(number)
        if not _try_lock(self._file, 1, number):
            os.write(self._file, b"%d " % number)

    @staticmethod
    def _number(path: str) -> int:
        directory, name = os.path.split(os.fsdecode(path))
        return hash((os.path.realpath(directory), name)) % (1 << 62)  # forks have the same hashes

    def has(self, path: str) -> bool:
        return self._number(path) in self._own

    def any_contested(self, paths: Iterable[str]) -> bool:
        contested = map(int, os.pread(self._file, os.fstat(self._file).st_size, self._since).split())
        return not self._own.intersection(contested).isdisjoint(map(self._number, paths))


class _Setups:
    """Keeps what `setup` has returned. The rules are those of program/setup.go.

    All of a program's setups have one working directory and one $TMPDIR, so one may put its own bytes under another's names.
    A shared program's are in different forks. So they lock a common file while they run, and add a byte to it as they begin and end.
    """

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._loads: dict[Settings, _Load] = {}  # the last used last
        self._tally: int | None = None
        lasts = "1" in (os.environ.get("BUTTERFLY_RESIDENT"), os.environ.get("BUTTERFLY_SHARED"))
        if lasts and os.environ.get("BUTTERFLY_WORKER"):  # only a worker gives it directories of its own
            self._tally, self._names = _common_file(), _Names()

    def serve(self, process: Process, task: Task) -> bytes:
        settings = Settings(dict(task.parameters), dict(task.files))
        load = self.get(settings)
        object.__setattr__(task := copy.copy(task), "loaded", load.value)
        output = process(task)
        if path := self._replaced(load):
            del self._loads[settings]
            raise RuntimeError(f"let each setup write in a directory from tempfile.mkdtemp: another pass's has replaced {path}")
        return output

    def get(self, settings: Settings) -> _Load:
        load = self._loads.pop(settings, None)
        if load is None or self._replaced(load):
            load = self._run(settings)
        self._loads[settings] = load
        if len(self._loads) > KEPT:
            del self._loads[next(iter(self._loads))]
        return load

    def _run(self, settings: Settings, lock: int = fcntl.LOCK_SH) -> _Load:
        """Files that were written beside another setup are noted only if Python has said whose they are."""
        if (tally := self._tally) is None:
            return _Load(self._setup(settings), {}, 0)
        fcntl.lockf(tally, lock)
        try:
            begun = os.fstat(tally).st_size + os.write(tally, b".")
            time.sleep(2 * _TICK)
            with self._names.noting():
                since, value, logs = time.time() - _TICK, self._setup(settings), _open_logs()
                written = {path: _content(path) for top in (os.getcwd(), tempfile.gettempdir()) for path in _written_in(top, since, logs)}
            is_alone = _try_lock(tally) and os.fstat(tally).st_size == begun
        finally:
            os.write(tally, b".")
            fcntl.lockf(tally, fcntl.LOCK_UN)
        if is_alone:
            return _Load(value, written, begun + 1)
        if self._names.any_contested(written):
            return self._run(settings, fcntl.LOCK_EX)
        return _Load(value, {path: content for path, content in written.items() if self._names.has(path)}, 0)

    def _replaced(self, load: _Load) -> str | None:
        """A file that has other bytes now. In a shared program, one that is gone was some task's."""
        if self._tally is None or not load.written or (count := os.fstat(self._tally).st_size) == load.checked:
            return None
        is_quiet = _try_lock(self._tally)
        fcntl.lockf(self._tally, fcntl.LOCK_UN)
        for path, content in load.written.items():
            if (now := _content(path, content)) != content and (now or os.environ.get("BUTTERFLY_SHARED") != "1"):
                return path
        if is_quiet:
            load.checked = count
        return None


def _try_lock(descriptor: int, length: int = 0, start: int = 0) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, length, start)
    except (BlockingIOError, PermissionError):
        return False
    return True


def _written_in(directory: str, since: float, logs: set[int]) -> Iterator[str]:
    """Looks only into directories that have changed since the program started, because the working directory may show a large tree."""
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            with contextlib.suppress(OSError):  # it has gone
                status = entry.stat(follow_symlinks=False)
                if stat.S_ISDIR(status.st_mode):
                    yield from _written_in(entry.path, since, logs) if status.st_ctime >= _STARTED else ()
                elif status.st_ctime >= since and status.st_ino not in logs:
                    yield entry.path


def _content(path: str, earlier: object = None) -> object:
    """It is None for what is gone, or is neither a file nor a link. Lines that were added to the `earlier` content are left out."""
    end = earlier[0] if isinstance(earlier, tuple) and earlier[2] == b"\n" else sys.maxsize
    with contextlib.suppress(OSError):
        if os.path.islink(path):
            return os.readlink(path)
        if os.path.isfile(path):
            with open(path, "rb") as file:
                checksum, last = 0, b""
                while piece := file.read(min(1 << 20, end - file.tell())):
                    checksum, last = zlib.crc32(piece, checksum), piece[-1:]
                return file.tell(), checksum, last
    return None


def _descriptors() -> Iterator[tuple[int, int, os.stat_result]]:
    """Yields each open descriptor, with its flags and its file's status."""
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):  # it was the listing's own
            yield descriptor, fcntl.fcntl(descriptor, fcntl.F_GETFL), os.fstat(descriptor)


def _open_logs() -> set[int]:
    return {status.st_ino for _, flags, status in _descriptors() if flags & os.O_ACCMODE == os.O_WRONLY}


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
    return Input(line["stream"], line["frame"], _path(line["path"]) if "path" in line else None, line.get("missing"), files)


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
        data=_beside_inputs() if "INPUTS" in env else sys.stdin.buffer.read(),
        inputs=_inputs(map(json.loads, Path(env["INPUTS"]).read_bytes().splitlines())) if "INPUTS" in env else [],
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
        files={_variable(name): _path(path) for name, path in line.get("files", {}).items()},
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
        def load() -> object:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # for the sake of its subprocesses
            try:
                return setup and settings and setup(settings)
            except (Exception, SystemExit):  # each task then tries for itself, and says why it fails
                return None
            finally:
                signal.signal(signal.SIGCHLD, signal.SIG_IGN)

        _reopen_files()
        _stated.update(settings.parameters.values() if settings else ())
        _common.add(control.fileno())
        _fork_for_each_task(process, control, load)

    if setup:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        _serve_by_settings(socket.socket(fileno=3), load_and_serve)
    else:
        _fork_for_each_task(process, socket.socket(fileno=3))


def _fork_for_each_task(process: Process, control: socket.socket, load: Callable[[], object] = lambda: None) -> None:
    """Tasks so run on separate cores, and share what was loaded before."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel then reaps the forks
    loaded, reseedings = load(), _reseedings()
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as worker:
            if loaded and loaded is not (loaded := load()):
                reseedings = _reseedings()
            _flush()
            if _fork() != 0:
                continue
            status = 1  # it matters only to a fork of the function, which comes this way when it exits
            try:
                _common.discard(control.fileno())
                _common.add(worker.fileno())
                control.close()
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # or the task's own subprocesses would all seem to succeed
                worker.setblocking(True)
                _serve_guarded(functools.partial(_apart, process, reseedings), worker)
                status = 0
            except SystemExit as leaving:
                status = leaving.code % 256 if isinstance(leaving.code, int) else int(leaving.code is not None)
            finally:
                os._exit(status)


def _fork() -> int:
    """Python seeds `random`'s own generator anew in a fork, even if the script has chosen its seed."""
    chosen = None if vars(random)["_inst"] in _unseeded else random.getstate()
    if (child := os.fork()) == 0 and chosen:
        random.setstate(chosen)
    return child


def _await_threads() -> None:
    """Gives those that a shared task has left running a second, as the worker gives a resident task's. So it does for processes."""
    children = sys.modules["multiprocessing"].active_children() if "multiprocessing" in sys.modules else []
    own = [child for child in children if child._parent_pid == os.getpid()]
    left = [each for each in [*threading.enumerate(), *own] if not each.daemon and each is not threading.current_thread()]

    def join() -> None:
        if pools := sys.modules.get("concurrent.futures.thread"):
            pools._python_exit()  # they end once they are idle
        for each in left:
            each.join()

    if left:
        (joiner := threading.Thread(target=join, daemon=True)).start()
        joiner.join(1)


def _apart(process: Process, reseedings: list[Callable[[], object]], task: Task) -> bytes:
    """Runs a task without what its fork would have in common with other tasks'."""
    _reopen_files()
    for descriptor in (channels := _channels()):
        _put_at(descriptor, os.open("/", os.O_RDONLY))  # a directory can be neither read nor written
    for reseed in reseedings:
        reseed()
    pid = os.getpid()
    try:
        output = process(task)
    except Exception as error:
        if channels:
            error.add_note(
                "A shared program's task cannot use a pipe, a connection or a pool that was made before it: make it in the task."
            )
        raise
    if os.getpid() == pid:
        _await_threads()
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


# The generators of `random` that the system has seeded, the hashes of the states that were read from those,
# and the seeds that it may have given to numpy's.
_unseeded: "weakref.WeakSet[random.Random]" = weakref.WeakSet()
_unseeded_states: set[int] = set()
_entropies: set[int] = set()
# The words of the command, and the values of the environment and of the pass's parameters.
_stated = {*os.environ.values(), *(word.rpartition("=")[2] for word in getattr(sys, "argv", ()))}


def _is_stated(seed: object) -> bool:
    """Whether a seed is written down, and so is the same at each start. One from the clock is meant to differ between tasks."""
    with contextlib.suppress(ValueError):  # it has thousands of digits
        text, callers = str(seed), [caller for caller, _ in traceback.walk_stack(sys._getframe(2))]
        if text in _stated or any(text in _literals(caller.f_code) for caller in callers):
            return True
        modules = (str(caller.f_globals.get("__name__")) for caller in callers)
        return text in _named_in(next((name for name in modules if name not in ("random", __name__)), ""))
    return False


@functools.cache
def _named_in(module: str) -> set[str]:
    """The literals at the top level of a module that has been imported."""
    with contextlib.suppress(Exception):  # it has no source, or no loader
        spec: Any = sys.modules[module].__spec__
        return _literals(spec.loader.get_code(spec.name))
    return set()


@functools.cache
def _literals(code: types.CodeType) -> set[str]:
    loaded = [step.argval for step in dis.get_instructions(code) if step.opname in ("LOAD_CONST", "LOAD_SMALL_INT")]
    return {str(each) for value in loaded for each in (value if isinstance(value, tuple) else [value])}


def _watch_generators(kind: Any) -> None:
    seed, getstate, setstate = kind.seed, kind.getstate, kind.setstate

    def noting_seed(self: random.Random, a: object = None, *more: int, **named: int) -> None:
        seed(self, a, *more, **named)
        is_chosen = a is not None and (self is not vars(random)["_inst"] or _is_stated(a))
        (_unseeded.discard if is_chosen else _unseeded.add)(self)

    def noting_getstate(self: random.Random) -> object:
        state = getstate(self)
        if self in _unseeded:
            _unseeded_states.add(hash(state))
        return state

    def noting_setstate(self: random.Random, state: Iterable[object]) -> None:
        setstate(self, state)
        (_unseeded.add if hash(tuple(state)) in _unseeded_states else _unseeded.discard)(self)

    kind.seed, kind.getstate, kind.setstate = noting_seed, noting_getstate, noting_setstate


def _watch_seeds(module: Any) -> None:
    """A generator does not remember who chose its seed, and one that the script chose must stay."""
    urandom = module._urandom

    def noting_urandom(size: int) -> bytes:
        drawn: bytes = urandom(size)
        if size == 16:
            _entropies.add(int.from_bytes(drawn))
        return drawn

    # The module's functions are bound already, and may have been imported by name. But each goes on to the class above.
    above = type("Above", module.Random.__bases__, {})
    _watch_generators(above)
    _watch_generators(module.Random)
    module._inst.__class__, module._urandom = type("Random", (module.Random, above), {"__reduce__": _reduce_as_plain}), noting_urandom
    _unseeded.add(module._inst)


def _reduce_as_plain(generator: random.Random) -> object:
    return random.Random, (), generator.getstate()


if os.environ.get("BUTTERFLY_SHARED") == "1":
    _watch_seeds(random)


def _sequence(generator: Any) -> str:
    """The part of a numpy generator's state that its seed gives, and that no draw or jump changes. Not all kinds have one."""
    state = generator.state.get("state")
    return str(state.get("key" if "counter" in state else "inc") if isinstance(state, dict) else None)


def _reseedings() -> list[Callable[[], object]]:
    """Finds the generators from which every fork would draw the same numbers. A seed that the script chose stays."""
    numpy_random = sys.modules.get("numpy.random")
    kinds = (random.Random, numpy_random.BitGenerator) if numpy_random else random.Random
    was_frozen = gc.get_freeze_count() > 0
    gc.unfreeze()
    generators = [each for each in gc.get_objects() if issubclass(type(each), kinds)]
    if was_frozen:
        gc.freeze()

    def was_made_unseeded(generator: Any) -> bool:
        entropy = getattr(generator._seed_seq, "entropy", None)  # numpy.random.seed leaves none
        is_global = numpy_random is not None and generator is numpy_random.mtrand._rand._bit_generator
        return isinstance(entropy, int) and (is_global or entropy in _entropies)

    # Such a one may since have been given another's state, as by `jumped`.
    numpys = [each for each in generators if not isinstance(each, random.Random) and was_made_unseeded(each)]
    seeds = {(type(each), each._seed_seq) for each in numpys} | {(kind, seed) for kind in set(map(type, numpys)) for seed in _entropies}
    systems = {_sequence(kind(seed)) for kind, seed in seeds}
    reseedings = [each.seed for each in generators if isinstance(each, random.Random) and each in _unseeded]
    return reseedings + [each.__init__ for each in numpys if _sequence(each) in systems]


def _serve_guarded(process: Process, worker: socket.socket) -> None:
    """Runs a task in a further fork, and kills that with all that it has started once the worker hangs up.

    A thread could not, since a library may never let Python run again.
    """
    os.setpgid(0, 0)  # so that this outlives a kill of the program's group, which would miss the task's
    ended, running = os.pipe()
    if (task := _fork()) == 0:
        os.setpgid(0, 0)
        os.close(ended)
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
    return Settings(line["parameters"] or {}, {_variable(name): _path(path) for name, path in line.get("files", {}).items()})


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
    if _fork() != 0:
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
