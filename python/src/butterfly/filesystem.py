"""The read-only fsspec filesystem `butterfly://`, whose paths are those below /v1/."""

import inspect
import os
import re
import secrets
import threading
import traceback
import warnings
from collections.abc import Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import lru_cache
from glob import has_magic
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.local import make_path_posix
from fsspec.spec import AbstractBufferedFile
from fsspec.utils import other_paths

from .client import NAME, Client, _in_doubt, _left_out, _unfinished
from .errors import GapWarning, NotFoundError
from .opened import Opened, is_made_by_uproot, read_range
from .parallel import in_parallel
from .types import Result, Run

Entry = dict[str, Any]

# The keepers that have failed uproot's filesystems. Without this, a dark site would cost its timeouts again for every file.
_shunned_for_uproot: dict[str, float] = {}

TASK_FILES = re.compile(rf"runs/(\d+)/passes/({NAME})/streams/({NAME})/files/(\d+)(?:\.({NAME}))?")
OUTPUT = rf"runs/\d+/passes/{NAME}/streams/{NAME}/frames/\d+(\.{NAME})?"
FILE = re.compile(rf"{TASK_FILES.pattern}/[^/]+|{OUTPUT}|runs/\d+/streams/{NAME}/frames/\d+|files/[0-9a-f]{{32}}")


def _file(path: str, size: int, checksum: str | None) -> Entry:
    return {"name": path, "type": "file", "size": size, "checksum": checksum}


def _directory(path: str) -> Entry:
    return {"name": path, "type": "directory", "size": 0}


class _Namesake(str):
    """A path from a list in which names repeat, with the part that a copy must keep to tell it from the others."""

    kept: str


def _names_differ(paths: list[str]) -> bool:
    return len({path.rpartition("/")[2] for path in paths}) == len(paths)


def _refuse_a_cache_by_name(path: str) -> None:
    """A cache does not tell its filesystem how it names its copies, nor ask it on a hit. So it is looked for among the callers."""
    for caller, _ in traceback.walk_stack(inspect.currentframe()):
        cache = caller.f_locals.get("self") if caller.f_globals.get("__name__") == CachingFileSystem.__module__ else None
        if cache and issubclass(type(cache), CachingFileSystem) and cache._mapper(path) == cache._mapper(path.replace("/", "/0", 1)):
            raise ValueError("names repeat in every stream and run, so a cache with same_names would give one file for another")


class ButterflyFileSystem(AbstractFileSystem):
    """Takes the arguments of Client. Listings come from the catalog and the results, so that they can say what they lack."""

    protocol = "butterfly"
    root_marker = ""
    cachable = False  # or an instance would outlive a change of $BUTTERFLY_CONNECT or of the token

    def __init__(
        self, connect: str | None = None, site: str | None = None, token: str | None = None, patience: float = 30, **options: Any
    ) -> None:
        super().__init__(**options)
        self.client = Client(connect, site=site, token=token, patience=patience)
        self._results_by_stream = lru_cache(maxsize=1)(self._list_results)
        # Only a filesystem that stands for one open file may remember any bytes. No other could tell that their run had been deleted.
        self._opened: dict[str, Opened] | None = None
        if is_made_by_uproot():
            self._opened, self.client._connection._shunned_until = {}, _shunned_for_uproot

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped.lstrip("/") if isinstance(stripped, str) else stripped

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Entry] | list[str]:
        path = self._strip_protocol(path)
        entries = [self.info(path)] if FILE.fullmatch(path) else self._members(path)
        return entries if detail else [entry["name"] for entry in entries]

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """Lists only the directories that can hold a match. fsspec's own lists all below the first `*`, which may be every run's frames."""
        pattern = self._strip_protocol(path)
        if self._is_literal(pattern):
            return {pattern: self.info(pattern)} if options.get("detail") else [pattern]
        if "**" in pattern or not has_magic(pattern):
            return super().glob(path, maxdepth, **options)
        *parents, last = pattern.split("/")
        directories = [""]
        for part in parents:
            if has_magic(part):
                directories = [entry["name"] for entry in self._matches(directories, part) if entry["type"] == "directory"]
            else:
                directories = [f"{directory}/{part}".lstrip("/") for directory in directories]
        found = {entry["name"]: entry for entry in self._matches(directories, last)}
        return dict(sorted(found.items())) if options.get("detail") else sorted(found)

    def _is_literal(self, path: str) -> bool:
        """Whether what looks like a pattern is the name of a task's file, such as `adc[0].txt`."""
        return has_magic(path) and FILE.fullmatch(path) is not None and self.isfile(path)

    def find(self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **options: Any) -> Any:
        """fsspec's own finds nothing in a directory that does not exist. Its `glob`, which asks `withdirs`, relies on that."""
        if not withdirs:
            self.info(path)
        return super().find(path, maxdepth, withdirs, detail, **options)

    def _matches(self, directories: list[str], pattern: str) -> Iterator[Entry]:
        for directory in directories:
            with suppress(NotFoundError):
                yield from (entry for entry in self._members(directory) if fnmatchcase(entry["name"].rpartition("/")[2], pattern))

    def _members(self, path: str) -> list[Entry]:
        if frames := re.fullmatch(rf"runs/(\d+)/streams/({NAME})/frames", path):
            return [_file(f"{path}/{f.frame}", f.size, f.checksum) for f in self.client.frames(int(frames[1]), frames[2])]
        if task := TASK_FILES.fullmatch(path):
            files = self.client._own_files(int(task[1]), task[3], int(task[4]), task[5] or task[2])
            self.client._warn_unless_it_stands(path)
            return [_file(f"{path}/{f.name}", f.size, f.checksum) for f in files]
        if not self._is_directory(path):
            raise NotFoundError(404, f"there is no directory {path}")
        names: list[str]
        match path.split("/"):
            case [""]:
                names = ["runs"]
            case ["runs"]:
                names = [str(run.run) for run in reversed(self.client.runs(passes=False)) if not run.deleted]
            case ["runs", _]:
                names = ["passes", "streams"]
            case ["runs", run, "streams"]:
                names = [part.stream for part in self.client.catalog(int(run)).streams]
            case ["runs", run, "passes"]:
                names = [state.name for state in self.client.passes(int(run)) if not state.discarded]
            case ["runs", _, "passes", _]:
                names = ["streams"]
            case ["runs", run, "passes", name, "streams"]:
                names = sorted(self._results(int(run), name))
            case ["runs", run, "passes", name, "streams", stream, kind]:
                results = sorted(self._results(int(run), name).get(stream, []), key=lambda result: result.frame)
                if partial := [r.frame for r in results if r.missing or r.incomplete or r.replaced_in]:
                    message = f"{len(partial)} outputs in {path} lack inputs or were replaced: see the result of frame {partial[0]}"
                    warnings.warn(message, GapWarning, stacklevel=2)
                if any(r.output_lost for r in results) and self.client.get_pass(int(run), name).state == "cancelled":
                    results = [r for r in results if r.replaced_in or not r.output_lost]  # the rest will never be made again
                shown = [self._shown(int(run), result) for result in results]
                if kind == "frames":
                    return [_file(f"{path}/{label}", r.size, r.checksum) for label, r in shown if r.status == "ok"]
                names = [label for label, r in shown if r.output_files]
            case ["runs", run, "passes", name, "streams", stream]:
                by_stream = self._results_by_stream(int(run), name, self._version(self.client.run(int(run)), name))
                filed = any(self._shown(int(run), result)[1].output_files for result in by_stream.get(stream, []))
                names = ["files", "frames"] if filed else ["frames"]
            case _:
                names = ["frames"]  # all that is left is a stream
        return [_directory(f"{path}/{name}".lstrip("/")) for name in names]

    def _shown(self, run: int, result: Result) -> tuple[str, Result]:
        """A task's name in its directory, and the result that is served there: its own as N, or its replacement as N.REDO."""
        if not result.replaced_in or result.provisional or (result.status == "ok" and not result.incomplete and not result.output_lost):
            return str(result.frame), result
        return f"{result.frame}.{result.replaced_in}", self.client.result(run, result.stream, result.frame, result.replaced_in)

    def _results(self, run: int, name: str) -> dict[str, list[Result]]:
        state = self.client.get_pass(run, name)
        if not state.complete:
            warnings.warn(_unfinished(state), GapWarning, stacklevel=2)
        if state.doubt:
            warnings.warn(_in_doubt(run, name, state.doubt), GapWarning, stacklevel=2)
        failed = state.failed + state.suspect
        if failed or state.lost:
            message = f"pass {name} of run {run} lacks {failed} failed and {state.lost} lost frames"
            warnings.warn(message, GapWarning, stacklevel=2)
        whole = self.client.run(run)
        if whole.beyond_end:
            warnings.warn(_left_out(whole), GapWarning, stacklevel=2)
        return self._results_by_stream(run, name, self._version(whole, name))

    def _version(self, state: Run, name: str) -> str:
        """Whether a result is incomplete or replaced follows from its run's frames, the passes up its chain, their files, and redos."""
        inputs, chain = {p.name: p.input for p in state.passes}, [name]
        while above := inputs.get(chain[-1]):
            chain.append(above)
        passes = [self.client.get_pass(state.run, p.name) if p.files else p for p in state.passes if p.redoes or p.name in chain]
        return repr((state.ended, state.frames, state.saved, state.lost, passes))

    def _list_results(self, run: int, name: str, _version: str) -> dict[str, list[Result]]:
        """A pass has one listing for all its streams. The last one holds for as long as its version does."""
        by_stream: dict[str, list[Result]] = {}
        for result in self.client.results(run, name):
            by_stream.setdefault(result.stream, []).append(result)
        return by_stream

    def info(self, path: str, **_: Any) -> Entry:
        path = self._strip_protocol(path)
        if self._opened and (opened := self._opened.get(path)):
            return _file(path, opened.size, opened.checksum)
        if FILE.fullmatch(path):
            return _file(path, *self.client.stat(path))
        if not self._is_directory(path):
            raise NotFoundError(404, f"there is no {path}")
        return _directory(path)

    def _is_directory(self, path: str) -> bool:
        if path in ("", "runs"):
            return True
        if TASK_FILES.fullmatch(path):
            self._members(path)  # the task may have no result
            return True
        parts = re.fullmatch(rf"runs/(\d+)(?:/passes|(?:/passes/({NAME}))?(?:/streams(?:/({NAME})(?:/frames|(/files))?)?)?)", path)
        if not parts or (parts[4] and not parts[2]):
            return False
        run, name, stream = int(parts[1]), parts[2], parts[3]
        if name:
            state = self.client.get_pass(run, name)  # it may not exist
            if not stream or stream in self._results_by_stream(run, name, self._version(self.client.run(run), name)):
                return True
            while state.input and not state.groups:  # a group exists before it has a result
                state = self.client.get_pass(run, state.input)
            if state.groups:
                return stream in state.groups
        if stream:
            return any(part.stream == stream for part in self.client.catalog(run).streams)
        return not self.client.run(run, passes=False).deleted

    # fsspec's own versions of the next three take any error for "no", and so would hide a cluster that does not answer.

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except NotFoundError:
            return None

    def exists(self, path: str, **_: Any) -> bool:
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return not FILE.fullmatch(self._strip_protocol(path)) and self._type(path) == "directory"

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        path = self._strip_protocol(path)
        if FILE.fullmatch(path) and not start and end is None:
            return self.client.read(path)
        if self._opened is not None:
            return (self._opened.get(path) or self._opened.setdefault(path, self._open_file(path))).read(start, end)
        self.client._warn_unless_it_stands(path)
        entry = self._file_info(path)
        return read_range(self.client, path, entry["size"], entry["checksum"], start, end)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """Is fsspec's own, for several files at once."""

        def read(each: str) -> bytes | Exception:
            try:
                return self.cat_file(each, **options)
            except Exception as error:
                if on_error == "raise":
                    raise
                return error

        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **options)
        found = zip(paths, in_parallel(read, paths), strict=True)
        return {each: data for each, data in found if on_error == "return" or isinstance(data, bytes)}

    def cat_ranges(self, paths: Any, starts: Any, ends: Any, max_gap: Any = None, on_error: str = "raise", **options: Any) -> Any:
        """By default fsspec would put an exception in the place of a range's bytes."""
        return super().cat_ranges(paths, starts, ends, max_gap, on_error, **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Copies every file that was asked for, or raises. fsspec's own lets files of one name overwrite each other."""

        def copy(pair: tuple[str, Path]) -> None:
            self._copy(*pair)
            with reporting:
                callback.relative_update()

        copies: list[tuple[str, Path]] = []
        reporting = threading.Lock()
        self._list_copies(rpath, lpath, recursive, maxdepth, copies=copies, **options)
        callback.set_size(len(copies))
        in_parallel(copy, copies)

    def _list_copies(self, rpath: Any, lpath: Any, recursive: bool, maxdepth: int | None, **options: Any) -> None:
        """Has fsspec name the copies and make the directories. `get_file` adds each to the option `copies`."""
        if not isinstance(lpath, str | os.PathLike):
            sources, targets = self.expand_path(rpath) if isinstance(rpath, str) else list(rpath), list(lpath)
        elif isinstance(rpath, str) and self._is_literal(source := self._strip_protocol(rpath)):
            is_directory = os.fspath(lpath).endswith("/") or os.path.isdir(lpath)
            sources, targets = [source], [os.path.join(lpath, os.path.basename(source)) if is_directory else lpath]
        elif isinstance(rpath, str):
            if not recursive:
                self._files_in(rpath, recursive, maxdepth)
            super().get(rpath, os.fspath(lpath), recursive, maxdepth=maxdepth, **options)  # it keeps the directories
            return
        else:
            sources = self._files_in(rpath, recursive, maxdepth)
            targets = other_paths(sources, make_path_posix(lpath), flatten=_names_differ(sources))
        if not len(sources) == len(targets) == len({os.path.realpath(target) for target in targets}):
            raise ValueError(f"{len(sources)} files need {len(sources)} different names to be copied to")
        super().get([str(source) for source in sources], targets, **options)

    def expand_path(self, path: Any, *arguments: Any, **options: Any) -> list[str]:
        """The caches have their own `get`, which flattens a list. It calls only this and `get_file`, which undo that."""
        expand = super().expand_path  # one at a time, since it raises only if none of a list's entries matches
        entries = [path] if isinstance(path, str | os.PathLike) else list(path)
        found: list[str] = sorted({str(each) for entry in entries for each in expand([entry], *arguments, **options)})
        if not found:
            raise NotFoundError(404, "no path was given, or none matches")
        files = [each for each in found if FILE.fullmatch(each)]
        if isinstance(path, str) or "maxdepth" not in options or _names_differ(files):  # `get` always names a depth
            return found
        parent, namesakes = os.path.commonpath(files), [_Namesake(each) for each in found]
        for each in namesakes:
            each.kept = each[len(parent) + 1 :] if FILE.fullmatch(each) else ""
        return list(namesakes)

    def _files_in(self, paths: Any, recursive: bool, maxdepth: int | None) -> list[str]:
        named = [self._strip_protocol(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]
        recursive = recursive and not all(map(FILE.fullmatch, named))  # or fsspec would ask what each of them holds
        found: list[str] = self.expand_path(paths, recursive=recursive, maxdepth=maxdepth)
        copied = set(found)
        for path in named:
            if not has_magic(path) and path not in copied:
                raise NotFoundError(404, f"there is no {path}")
        for path in found:
            if not recursive and not FILE.fullmatch(path) and not copied.issuperset(self.ls(path, detail=False)):
                raise IsADirectoryError(f"{path} is a directory: copy it with recursive=True")
        return [path for path in found if FILE.fullmatch(path)]

    def get_file(self, rpath: str, lpath: Any, copies: list[tuple[str, Path]] | None = None, **options: Any) -> None:
        _refuse_a_cache_by_name(path := self._strip_protocol(rpath))
        if isinstance(rpath, _Namesake) and "callback" in options:  # as `get` calls it
            lpath = Path(lpath).parent / rpath.kept
        if not isinstance(lpath, str | os.PathLike) or not FILE.fullmatch(path):
            super().get_file(rpath, lpath, **options)
        elif copies is None:
            self._copy(path, Path(lpath))
        else:
            copies.append((path, Path(lpath)))

    def _copy(self, path: str, to: Path) -> None:
        """A copy appears only once its checksum has held, since fsspec's caches take any file under its name for the copy."""
        if to.exists() and not to.is_file():  # a pipe or a device cannot be replaced
            to.write_bytes(self.client.read(path))
            return
        self.client._warn_unless_it_stands(path)
        to = to.resolve()
        to.parent.mkdir(parents=True, exist_ok=True)
        partial = to.with_name(f".butterfly-{secrets.token_hex(8)}")
        try:
            with partial.open("xb") as file:
                self.client._read_to(path, file.write)
                file.flush()
                os.fsync(file.fileno())
            partial.replace(to)
        except BaseException:
            partial.unlink(missing_ok=True)
            raise

    def _file_info(self, path: str) -> Entry:
        entry = self.info(path)
        if entry["type"] != "file":
            raise IsADirectoryError(path)
        return entry

    def _open_file(self, path: str) -> Opened:
        if not FILE.fullmatch(path):
            self._file_info(path)  # it says what else the path is
        return Opened(self.client, path)

    def open(self, *arguments: Any, **options: Any) -> Any:
        """Lets `_open` know fsspec's block cache, which goes round this method and asks for a file without a cache."""
        return super().open(*arguments, **options | {"by_open": True})

    def _open(self, path: str, mode: str = "rb", by_open: bool = False, **options: Any) -> "ButterflyFile":
        if mode != "rb":
            raise PermissionError("butterfly:// is read-only: frames enter through Client.send")
        if options.get("cache_type") == "mmap" or (options.get("cache_type") == "none" and not by_open):
            raise ValueError("fsspec's blockcache and mmap cache can give zeros for bytes that they never fetched: use simplecache")
        _refuse_a_cache_by_name(path)
        return ButterflyFile(self, self._open_file(path), **options)


class ButterflyFile(AbstractBufferedFile):
    def __init__(self, fs: ButterflyFileSystem, opened: Opened, **options: Any) -> None:
        options["size"] = opened.size  # a pickle gives one too
        super().__init__(fs, opened.path, **options)
        self.details, self._opened = _file(opened.path, opened.size, opened.checksum), opened

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._opened.read(start, end)
