"""The client: every request of a physicist or a readout."""

import hashlib
import io
import json
import os
import re
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from typing import TYPE_CHECKING, Any, Literal, TypeVar, Unpack, cast
from urllib.parse import quote, urlencode

import msgspec
import xxhash
from urllib3 import BaseHTTPResponse

from .connection import Backoff, Behind, Command, Connection, Denied, Transient, chunks, lines
from .delivery import CHECKSUM_HEADER, Delivery, encode_attributes
from .errors import (
    BehindError,
    ChecksumError,
    GapWarning,
    IncompleteError,
    NotFoundError,
    StatusError,
    UnreachableError,
    Unsent,
)
from .events import list_events
from .feed import FeedStep, Slice, SliceNotice, read_source
from .parallel import in_parallel
from .sender import CONNECTIONS, Sender
from .spans import outside, some
from .types import (
    Bundle,
    Catalog,
    Event,
    Extent,
    Frame,
    Limit,
    OutputFile,
    Owner,
    Pass,
    PassKeys,
    Recall,
    Result,
    Run,
    Status,
    Story,
    StreamCatalog,
)
from .values import as_bytes, as_numbers

if TYPE_CHECKING:
    import pyarrow

T = TypeVar("T")

PROMPT = "prompt"
NAME = "[A-Za-z0-9][A-Za-z0-9_-]{0,63}"


def path_of(run: int, stream: str, frame: int, pass_name: str | None = None) -> str:
    """The path below /v1/ of a frame or, with a pass's name, of its output."""
    return f"{_run_path(run, pass_name)}/streams/{_checked(stream)}/frames/{frame:d}"


def _task_path(run: int, stream: str, frame: int, pass_name: str, kind: str) -> str:
    return f"{_run_path(run, pass_name)}/streams/{_checked(stream)}/{kind}/{frame:d}"


def _recall_path(run: int, streams: Iterable[str]) -> str:
    names = [streams] if isinstance(streams, str) else streams
    return f"{_run_path(run)}/recall?{urlencode([('stream', name) for name in names])}"


def _run_path(run: int, pass_name: str | None = None) -> str:
    return f"runs/{run:d}" if pass_name is None else f"runs/{run:d}/passes/{_checked(pass_name)}"


def _checked(name: str) -> str:
    """Refuses a bad name before it can become part of a URL."""
    if not re.fullmatch(NAME, name):
        raise ValueError(f"{name!r} is not a name: use 1 to 64 letters, digits, '-' or '_', and begin with a letter or digit")
    return name


def _hasher(path: str) -> "xxhash.xxh3_128 | hashlib._Hash":
    return xxhash.xxh3_128() if re.match(r"runs/\d+/streams/", path) else hashlib.sha256()


def _checksum(path: str, data: bytes) -> str:
    (hasher := _hasher(path)).update(data)
    return hasher.hexdigest()[:32]


def _verify(path: str, found: str, stored: str) -> None:
    if found != stored:
        raise ChecksumError(f"{path} was read with the checksum {found}, but {stored} was stored")


class _EndChangedError(IncompleteError):
    """The run's end was corrected, and the results must be listed again from the first."""


def _left_out(run: Run) -> str:
    return f"this leaves out {run.beyond_end} frames that were sent beyond the end of run {run.run}"


def _unfinished(state: Pass) -> str:
    return f"pass {state.name} of run {state.run} is not complete: {state.incomplete}"


def _not_ended(catalog: Catalog) -> str:
    return f"run {catalog.run} has not ended, as far as {catalog.site} has heard, so more frames may come"


def _in_doubt(run: int, name: str, doubt: str) -> str:
    return f"results of pass {name} of run {run} may be wrong: {doubt}"


def _awaits_redo(name: str, result: Result) -> str:
    return f"pass {name} is not complete, since its result of {result.stream}/{result.frame} is incomplete: run `{result.redo}`"


class Client:
    """A client of one cluster. Threads and forked processes may share it.

    Every request is safe to repeat, so it is repeated: at the next keeper of the preferred site, then at the other site,
    until one answers or `patience` seconds have passed with no progress.

    `connect` is the connection file, and defaults to $BUTTERFLY_CONNECT. `site` defaults to $BUTTERFLY_SITE.
    `token` defaults to the one that WLCG token discovery finds, and then to the file's. Either file is read again for each request.
    """

    def __init__(
        self, connect: str | os.PathLike[str] | None = None, *, site: str | None = None, token: str | None = None, patience: float = 30
    ) -> None:
        self._connection = Connection(connect, site, token, patience)
        self._unconfirmed = False  # no keeper could confirm the last outcome

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    @property
    def streams(self) -> list[str]:
        """The streams that the cluster takes now. A run's own are in its catalog."""
        return sorted(self._connection.buffers)

    def _call(
        self, method: str, path: str, answer_type: type[T], body: Mapping[str, object] | None = None, *, even_behind: bool = False
    ) -> T:
        return msgspec.json.decode(self._connection.ask(self._attempt(method, path, body, even_behind)), type=answer_type)

    def _attempt(
        self, method: str, path: str, body: Mapping[str, object] | None, even_behind: bool = False, command: Command | None = None
    ) -> Callable[[str], bytes]:
        encoded = None if body is None else msgspec.json.encode({key: value for key, value in body.items() if value is not None})
        attempts = command or Command()

        def read(keeper: str) -> bytes:
            def send(version: Mapping[str, str]) -> bytes:
                headers = {"Content-Type": "application/json", "Accept-Encoding": "gzip", **version}
                return b"".join(chunks(self._connection.request(method, f"{keeper}/v1/{path}", encoded, headers, even_behind=even_behind)))

            return send({}) if method == "GET" else attempts.attempt(send)

        return read

    def _change_run(self, method: str, path: str, body: Mapping[str, object]) -> Run:
        """A site that is cut off would take it, and the other not hear of it. Unless a site was chosen, a connected one comes first."""
        command = Command()
        if self._connection.any_site:
            with suppress(Transient, Denied, NotFoundError):
                connected = self._attempt(method, f"{path}?connected=true", body, command=command)
                return msgspec.json.decode(self._connection.ask_each_once(connected), type=Run)
        return msgspec.json.decode(self._connection.ask(self._attempt(method, path, body, command=command)), type=Run)

    # Runs

    def runs(
        self, *, tags: str | Iterable[str] = (), since: date | None = None, until: date | None = None, passes: bool = True
    ) -> list[Run]:
        """Every run, the highest number first. Those that were deleted have `deleted` set. Without `passes` or `tags` it needs no ledger.

        A run must have all the `tags`, and have been opened from `since` up to `until`. A date is a whole day of UTC.
        """
        query = {"passes": str(passes).lower(), "tag": [tags] if isinstance(tags, str) else list(tags)}
        query |= {key: _instant(at, days) for key, at, days in [("since", since, 0), ("until", until, 1)] if at}
        runs: list[Run] = []
        path = f"runs?{urlencode(query, doseq=True)}"
        while page := self._call("GET", f"{path}&before={runs[-1].run}" if runs else path, list[Run]):
            runs += page
        return runs

    def run(self, run: int, *, passes: bool = True) -> Run:
        """One run. Without `passes` it needs no ledger."""
        return self._call("GET", f"{_run_path(run)}?passes={str(passes).lower()}", Run)

    def limits(self) -> list[Limit]:
        """What holds the cluster back now, as `butterfly status` names it. The list is empty if nothing does."""
        return self._call("GET", "status", Status).health.limits

    def begin_maintenance(self, site: str, until: datetime) -> None:
        """Drains a site's workers, and quiets the alarms that its absence explains. It needs the admin token."""
        self._connection.ask(self._attempt("PUT", f"sites/{_checked(site)}/maintenance", {"until": _instant(until, 0)}))

    def end_maintenance(self, site: str) -> None:
        """Ends a site's maintenance before its time."""
        self._connection.ask(self._attempt("DELETE", f"sites/{_checked(site)}/maintenance", None))

    def events(self, *, after: str | None = None, since: date | None = None, follow: bool = False) -> Iterator[Event]:
        """What has happened, each event once: from the oldest, or behind the one whose cursor is `after`.

        With `follow` it goes on with each new one. Raises CursorGoneError if some may have been missed.
        """
        return list_events(self._connection, after, _instant(since, 0) if since else None, follow)

    def catalog(self, run: int) -> Catalog:
        """The gaps of a run, as the first site that answers knows them. Gives a GapWarning if only a site that is cut off answers."""
        try:
            catalog = self._call("GET", f"{_run_path(run)}/catalog", Catalog)
        except BehindError as error:
            catalog = self._call("GET", f"{_run_path(run)}/catalog", Catalog, even_behind=True)
            warnings.warn(f"this is {catalog.site}'s catalog as of {catalog.as_of}: {error}", GapWarning, stacklevel=2)
        if not any(stream.known for stream in catalog.streams):
            self.run(run, passes=False)  # a mistyped number has an empty catalog too, and must raise NotFoundError
        return catalog

    def start_run(self, run: int, period: str = "1s", *, streams: Sequence[str] | None = None, **prompt: Unpack[PassKeys]) -> Run:
        """Opens a run, and fixes its prompt pass. A site that reaches no other location opens one only with the defaults.

        The run has all streams, or those that `streams` names, in which `*` matches as in a shell.
        """
        spec = {"period": period, **prompt} | ({} if streams is None else {"streams": streams})
        return self._change_run("PUT", _run_path(run), spec)

    def end_run(self, run: int, frames: int) -> Run:
        """Says that every stream should have the frames from 0 to `frames` - 1."""
        return self._change_run("POST", f"{_run_path(run)}/end", {"frames": frames})

    def state_extent(self, run: int, stream: str, *, start: int | None = None, stop: int | None = None) -> Extent:
        """Says that a stream's first frame is `start`, that its last is `stop` - 1, or both. It then owes just those.

        It fails if an end has been stated otherwise. It returns the extent as the stream's frames have widened it.
        """
        return self._call("PUT", f"{_run_path(run)}/streams/{_checked(stream)}/extent?once=true", Extent, {"from": start, "to": stop})

    def correct_extent(self, run: int, stream: str, *, start: int | None = None, stop: int | None = None, force: bool = False) -> Extent:
        """Is `state_extent` for run control, and also changes ends that have been stated. The detector's token cannot do that.

        With `force`, the frames that have come outside the extent were misnumbered. They are kept, but do not widen it.
        """
        body = {"from": start, "to": stop, "force": force}
        return self._call("PUT", f"{_run_path(run)}/streams/{_checked(stream)}/extent", Extent, body)

    def tag(self, runs: int | Iterable[int | Run], tag: str) -> None:
        """Marks some runs, so that `runs(tags=...)` finds them."""
        for run in _numbers(runs):
            self._call("POST", f"{_run_path(run)}/tags/{_checked(tag)}", Run)

    def untag(self, runs: int | Iterable[int | Run], tag: str) -> None:
        """Undoes `tag`. Only whoever gave the tag, or an admin, may."""
        for run in _numbers(runs):
            self._call("DELETE", f"{_run_path(run)}/tags/{_checked(tag)}", Run)

    def recall(self, run: int, streams: Iterable[str] = ()) -> Recall:
        """Asks both sites to bring evicted frames back. They can be read once `recall_progress` has none `unreadable`."""
        return self._call("PUT", _recall_path(run, streams), Recall)

    def recall_progress(self, run: int, streams: Iterable[str] = ()) -> Recall:
        """How far one site has come with that."""
        return self._call("GET", _recall_path(run, streams), Recall)

    def bundles(self, run: int) -> list[Bundle]:
        """The bundles of a settled run. They are gigabytes each, so leave copying them to the tools of docs/archive.md."""
        return self._call("GET", f"{_run_path(run)}/bundles", list[Bundle])

    # Frames and files

    def upload(self, data: bytes) -> str:
        """Stores a file at both sites, and returns the path by which passes can name it among their `files`."""
        data = as_bytes(data)
        path = f"files/{_checksum('files', data)}"
        self._connection.ask(lambda keeper: self._connection.request("PUT", f"{keeper}/v1/{path}", data).drain_conn())
        return path

    def send(self, run: int, stream: str, frame: int, data: bytes, *, attributes: Mapping[str, str] | None = None, wait: float = 4) -> None:
        """Returns once a frame is durable in its buffer, or in a standby. Raises RefusedError if none has room for `wait` seconds.

        After a RevokedError the frame may or may not be durable. A readout should use `sender`, which neither waits nor gives up.
        """
        path_of(run, stream, frame)  # refuses a bad name
        delivery = Delivery(self._connection, run, stream, frame, as_bytes(data), encode_attributes(attributes), wait)
        delivery.deliver(Backoff(self._connection.patience))

    def sender(
        self,
        stream: str,
        *,
        memory: int = 2 << 30,
        connections: int = CONNECTIONS,
        wait: float = 30,
        on_unsent: Callable[[Unsent], None] | None = None,
    ) -> Sender:
        """A Sender for one stream, which keeps at most `memory` bytes of frames, and has `connections` of them on their way at once.

        Unless `connections` is lowered, small frames that wait together go in one request to a buffer that answers quickly.
        A frame is refused if no buffer has room for `wait` seconds. `on_unsent` is called for each frame that
        fails, on the sender's threads, one call at a time. It must not call the sender.
        """
        if stream not in self._connection.buffers:
            raise NotFoundError(404, f"the connection file has no stream {stream!r}")
        return Sender(self._connection, _checked(stream), memory, connections, wait, on_unsent)

    def frames(self, run: int, stream: str) -> list[Frame]:
        """The frames of a stream, in order, from both sites if one lacks any.

        Raises IncompleteError if a frame exists that no site can list. Gives a GapWarning if frames are lost or beyond the end,
        or the run has not ended.
        """
        catalog = self.catalog(run)
        part = next((part for part in catalog.streams if part.stream == stream), None)
        if part is None:
            raise NotFoundError(404, f"run {run} has no stream {stream!r}")
        listed = self._describe_frames(run, part)
        if absent := outside([*listed, *(gap.frames for gap in part.unsaved if gap.state == "not_in_run")], part.known):
            message = f"stream {stream} of run {run} is listed without frames {some(absent)}, which are lost or have not arrived"
            warnings.warn(message, GapWarning, stacklevel=2)
        if beyond := [gap.frames for gap in part.beyond_end]:
            message = f"stream {stream} of run {run} is listed without frames {some(beyond)}, which were sent beyond the run's end"
            warnings.warn(message, GapWarning, stacklevel=2)
        if not catalog.ended:
            warnings.warn(_not_ended(catalog), GapWarning, stacklevel=2)
        return [listed[n] for n in sorted(listed) if n < part.known]

    def _describe_frames(self, run: int, part: StreamCatalog) -> dict[int, Frame]:
        """A keeper lists what the stores have. This also waits for the frames that the catalog shows on their way there."""

        def list_at(keeper: str) -> list[Frame]:
            answer = self._connection.request("GET", f"{keeper}/v1/{_run_path(run)}/streams/{part.stream}/frames")
            return [msgspec.json.decode(line, type=Frame) for line in lines(answer)]

        def unlisted(*but: str) -> list[range]:
            return outside([*listed, *(gap.frames for gap in part.unsaved if gap.state in ("lost", "not_in_run", *but))], part.known)

        listed = {frame.frame: frame for frame in self._connection.ask(list_at)}
        backoff = Backoff(self._connection.patience)
        while True:
            for site in self._connection.sites:
                if unlisted():
                    with suppress(Transient, Denied):
                        listed |= {frame.frame: frame for frame in self._connection.ask_each_once(list_at, site)}
            if not (existing := unlisted("unknown")):
                return listed
            backoff.wait(
                IncompleteError(f"frames {some(existing)} of stream {part.stream} in run {run} exist, but no site can list them now")
            )

    def get(self, run: int, stream: str, frame: int, pass_name: str | None = None, *, file: str | None = None) -> bytes:
        """A frame or, with a pass's name, its output or else one `file` of that task, checked against its checksum.

        An output that has been replaced is read from its replacement. One that awaits a redo gives a GapWarning.
        Raises IncompleteError if the replacement only stands in for an output that is out of reach.
        """
        if file is not None:
            if file in ("", ".", "..") or "/" in file:
                raise ValueError(f"{file!r} is not the name of a task's file")
            pass_name = pass_name or PROMPT
        if pass_name is not None:
            pass_name = self._standing_pass(run, stream, frame, pass_name)
            if file is not None:
                return self._read(f"{_task_path(run, stream, frame, pass_name, 'files')}/{file}")
        return self._read(path_of(run, stream, frame, pass_name))

    def slices(self, run: int | None = None, every: int = 1, *, streams: Sequence[str] | None = None) -> Iterator[Slice]:
        """Yields each time slice as it becomes whole, in order. A caller that falls behind skips to the newest, and `skipped` says so.

        With no `run` it follows whichever is being taken, from the newest slice on. With one it begins at the first, and ends with the run.
        `every` keeps only the slices whose numbers are its multiples. In `streams`, `*` matches as in a shell.
        """
        query: dict[str, object] = {"every": every, "sources": "true"} | ({} if run is None else {"run": f"{run:d}"})
        if streams is not None:
            query["streams"] = streams if isinstance(streams, str) else ",".join(streams)

        def ask(**cursor: str) -> FeedStep:
            attempt = self._attempt("GET", f"slices?{urlencode(query | cursor)}", None)
            return msgspec.json.decode(self._connection.ask(attempt, outwait=True), type=FeedStep)

        def follow(step: FeedStep) -> Iterator[Slice]:
            while not step.ended:
                if step.slice:
                    yield self._read_slice(step.slice, step.sources)
                step = ask(after=step.cursor)

        return follow(ask())  # the feed begins now, and not when the caller first asks for a slice

    def _read_slice(self, notice: SliceNotice, sources: Sequence[str]) -> Slice:
        got: dict[str, bytes] = {}
        for frames in in_parallel(lambda source: read_source(self._connection, source), sources):
            got |= frames
        rest = [stream for stream in notice.streams if stream not in got]
        got.update(zip(rest, in_parallel(lambda stream: self._read(path_of(notice.run, stream, notice.frame)), rest), strict=True))
        return Slice(notice.run, notice.frame, {stream: got[stream] for stream in notice.streams}, notice.missing, notice.skipped)

    def _standing_pass(self, run: int, stream: str, frame: int, pass_name: str) -> str:
        """The pass from which to read a task's output and files: its own, or its replacement's."""
        result = self.outcome(path_of(run, stream, frame, pass_name))
        if result.provisional:
            cure = f"ask again when its stores answer, or read the other bytes that pass {result.replaced_in} has made of it"
            raise IncompleteError(f"the output of {stream}/{frame} in pass {pass_name} is out of reach: {cure}")
        if result.redo:
            warnings.warn(_awaits_redo(pass_name, result), GapWarning, stacklevel=3)
        if result.doubt:
            warnings.warn(_in_doubt(run, pass_name, result.doubt), GapWarning, stacklevel=3)
        return result.replaced_in or pass_name

    def story(self, run: int, stream: str, frame: int) -> Story:
        """A frame's state and its time in each stage, as `butterfly where` gives them."""
        return self._call("GET", f"{path_of(run, stream, frame)}/story", Story)

    def output_files(self, run: int, stream: str, frame: int, pass_name: str = PROMPT) -> list[OutputFile]:
        """The files that were committed with a task's output, in order of name. Like `get`, it gives a replacement's."""
        return self._own_files(run, stream, frame, self._standing_pass(run, stream, frame, pass_name))

    def _own_files(self, run: int, stream: str, frame: int, pass_name: str) -> list[OutputFile]:
        return self._call("GET", _task_path(run, stream, frame, pass_name, "files"), list[OutputFile])

    def log(self, run: int, stream: str, frame: int, pass_name: str = PROMPT) -> str:
        """The standard error of a task's committed attempt, whether that succeeded or failed."""
        log = self._connection.ask(self._attempt("GET", _task_path(run, stream, frame, pass_name, "logs"), None))
        if redo := self.outcome(path_of(run, stream, frame, pass_name)).replaced_in:
            warnings.warn(f"{stream}/{frame} was done again, and has another log in pass {redo}", GapWarning, stacklevel=2)
        return log.decode(errors="backslashreplace")

    def outcome(self, path: str) -> Result:
        """The result of the output at a path below /v1/, without its inputs. Gives a GapWarning if no keeper can confirm it."""
        query = f"{path}/result?inputs=false"
        try:
            result = self._confirmed(query)
        except (Behind, BehindError) as error:
            self._unconfirmed = True
            warnings.warn(f"cannot tell whether {path} is whole: {error}", GapWarning, stacklevel=2)
            return self._call("GET", query, Result, even_behind=True)
        self._unconfirmed = False
        return result

    def _confirmed(self, query: str) -> Result:
        """Patience is spent once in an outage, and not once for each output. From then on each keeper is asked just once."""
        if self._unconfirmed:
            try:
                return msgspec.json.decode(self._connection.ask_each_once(self._attempt("GET", query, None)), type=Result)
            except Behind:
                raise
            except (Transient, Denied):
                pass
        return self._call("GET", query, Result)

    def stat(self, path: str) -> tuple[int, str]:
        """The size and the checksum of the bytes at a path below /v1/."""
        headers = self._head(path)
        return int(headers["Content-Length"]), headers[CHECKSUM_HEADER]

    def attributes(self, run: int, stream: str, frame: int) -> dict[str, str]:
        """What a frame's sender said about it, such as its "name" and "time". `frames` has those of a whole stream."""
        text = self._head(path_of(run, stream, frame)).get("Butterfly-Attributes", "{}")
        return dict(json.loads(text.encode("latin-1")))  # which is how Python has read the header's UTF-8

    def _head(self, path: str) -> Mapping[str, str]:
        def head(keeper: str) -> Mapping[str, str]:
            answer = self._connection.request_bytes("HEAD", keeper, quote(path), {})
            answer.drain_conn()
            return answer.headers

        try:
            return self._connection.ask(head)
        except StatusError as error:  # the answer to a HEAD has no text
            raise type(error)(error.status, f"cannot read {path}") from None

    def read(self, path: str) -> bytes:
        """All the bytes at a path below /v1/, checked against their checksum. An incomplete output gives a GapWarning."""
        self._warn_unless_it_stands(path)
        return self._read(path)

    def _read_with_verdict(self, path: str, read: Callable[[], T]) -> T:
        """Reads while `_warn_unless_it_stands` waits for a keeper, which must ask other locations."""
        if "/passes/" not in path:
            return read()
        steps: list[Callable[[], Any]] = [lambda: self._warn_unless_it_stands(path), read]
        return cast(T, in_parallel(lambda step: step(), steps)[1])

    def _warn_unless_it_stands(self, path: str) -> None:
        """A path always gives the same bytes, so all that can be done for an output that is incomplete is to say so."""
        task = re.fullmatch(r"(runs/\d+/passes/[^/]+/streams/[^/]+)/(?:frames/(\d[^/]*)|files/(\d[^/]*)(?:/[^/]+)?)", path)
        if not task:
            return
        if (result := self.outcome(f"{task[1]}/frames/{task[2] or task[3]}")).doubt:
            warnings.warn(f"{path} is among results that may be wrong: {result.doubt}", GapWarning, stacklevel=3)
        if result.incomplete:
            cure = f"run `{result.redo}`" if result.redo else f"read it from pass {result.replaced_in}"
            warnings.warn(f"{path} is incomplete: {cure}", GapWarning, stacklevel=3)

    def _read(self, path: str, checksum: str = "") -> bytes:
        data = io.BytesIO()  # it gives its bytes up without a copy
        self._read_to(path, data.write, checksum)
        return data.getvalue()

    def _read_to(self, path: str, write: Callable[[bytes], object], checksum: str = "") -> None:
        """Gives all the bytes at a path to `write`, and raises afterwards if their checksum does not hold."""
        hasher = _hasher(path)

        def take(chunk: bytes) -> None:
            hasher.update(chunk)
            write(chunk)

        _, checksum = self._fetch(path, 0, None, checksum, take)
        _verify(path, hasher.hexdigest()[:32], checksum)

    def _read_beginning(self, path: str, length: int) -> tuple[int, str, bytes]:
        """Gives what `stat` does, and with the same request the first bytes."""
        data = io.BytesIO()
        try:
            size, checksum = self._fetch(path, 0, length, "", data.write)
        except StatusError as error:
            if error.status != 416:  # an empty file has no range
                raise
            size, checksum = self.stat(path)
        if data.tell() != min(size, length):
            raise IncompleteError(f"the first {min(size, length)} bytes of {path} were asked for, but {data.tell()} came")
        if size <= length:
            _verify(path, _checksum(path, data.getvalue()), checksum)
        return size, checksum, data.getvalue()

    def read_range(self, path: str, start: int, stop: int, checksum: str) -> bytes:
        """Some of the bytes that `stat` described. The store checks them against the checksums of their blocks before it sends them."""
        data = io.BytesIO()
        if start < stop:
            self._fetch(path, start, stop, checksum, data.write)
        if data.tell() != max(stop - start, 0):
            raise IncompleteError(f"bytes {start} to {stop} of {path} were asked for, but {data.tell()} came")
        return data.getvalue()

    def _fetch(self, path: str, start: int, stop: int | None, checksum: str, write: Callable[[bytes], object]) -> tuple[int, str]:
        """Reads from whichever store has the bytes. If that one fails, it goes on from the same byte at another.

        It gives the size and the checksum of the whole.
        """
        backoff = Backoff(self._connection.patience)

        def read_rest(keeper: str) -> int:
            nonlocal start, checksum
            headers = {"Range": f"bytes={start}-{'' if stop is None else stop - 1}"} if start or stop else {}
            answer = self._connection.request_bytes("GET", keeper, quote(path), headers)
            checksum = checksum or answer.headers[CHECKSUM_HEADER]
            if answer.headers[CHECKSUM_HEADER] != checksum:
                raise ChecksumError(f"{path} had the checksum {checksum}, and now has {answer.headers[CHECKSUM_HEADER]}")
            span = answer.headers.get("Content-Range", "")
            if headers and not span.startswith(f"bytes {start}-") and (start or answer.headers.get("Content-Length") != "0"):
                raise ChecksumError(f"{path} was asked for from byte {start} on, but other bytes came")
            for chunk in chunks(answer):
                write(chunk)
                start += len(chunk)
                backoff.reset()
            return int(span.rpartition("/")[2]) if span else start

        while True:
            try:
                return self._connection.ask_each_once(read_rest), checksum
            except Denied as denial:
                self._connection.await_renewal(denial, backoff)
            except Transient as error:
                backoff.wait(UnreachableError(f"no answer: {error}"))

    def manifest(self, run: int) -> "pyarrow.Table":
        """A row for every frame that a run should have, and for every result. The columns are those of `butterfly export`.

        Gives a GapWarning if rows are still to come, since the run has not ended or a pass is not complete.
        """
        from .manifest import frame_rows, result_rows, table  # pyarrow is slow to import, and programs do not need it

        def batches() -> Iterator[Iterable[Mapping[str, object]]]:
            catalog = self.catalog(run)
            if not catalog.ended:
                gaps.append(_not_ended(catalog))
            for part in catalog.streams:
                yield frame_rows(run, part, catalog.ended, self._describe_frames(run, part))
            whole = self.run(run)
            if whole.beyond_end:
                gaps.append(_left_out(whole))
            for state in whole.passes:
                if not state.complete:
                    gaps.append(_unfinished(state))
                yield result_rows(state, noting_doubt(state.name))

        def noting_doubt(name: str) -> Iterator[Result]:
            doubt = None
            for result in self.results(run, name, inputs=True):
                doubt = doubt or result.doubt
                yield result
            if doubt:
                gaps.append(_in_doubt(run, name, doubt))

        gaps: list[str] = []
        manifest = table(batches())
        if awaiting := len(manifest) - manifest["redo"].null_count:
            gaps.append(f"{awaiting} results of run {run} await a redo: the column `redo` has the commands")
        if gaps:
            warnings.warn("; ".join(gaps), GapWarning, stacklevel=2)
        return manifest

    # Passes

    def begin_pass(
        self,
        run: int,
        name: str,
        *,
        streams: Sequence[str] | None = None,
        frames: Iterable[int] | None = None,
        every: int | None = None,
        **keys: Unpack[PassKeys],
    ) -> Pass:
        """Processes a run again, or only some `streams` and `frames` of it. Beginning the same pass twice is a success.

        In `streams`, `*` matches as in a shell. `every` keeps only the frames whose numbers are its multiples.
        """
        ranges = None if frames is None else _ranges(frames)
        if ranges == [] or (streams is not None and not streams):
            raise ValueError("the pass would have no frame")  # the cluster takes an empty list for the whole run
        return self._call("PUT", _run_path(run, name), Pass, {"streams": streams, "frames": ranges, "every": every, **keys})

    def begin_passes(
        self,
        runs: Iterable[int | Run],
        name: str,
        *,
        streams: Sequence[str] | None = None,
        frames: Iterable[int] | None = None,
        every: int | None = None,
        **keys: Unpack[PassKeys],
    ) -> list[Pass]:
        """`begin_pass` for each of some runs. It stops at the first error, and can be called again."""
        frames = None if frames is None else as_numbers(frames, "frames")
        return [self.begin_pass(run, name, streams=streams, frames=frames, every=every, **keys) for run in _numbers(runs)]

    def passes(self, run: int) -> list[Pass]:
        return [self.get_pass(run, p.name) if p.abridged else p for p in self.run(run).passes]

    def owners(self, name: str = "") -> list[Owner]:
        """Those who own passes, with their weights and quotas. With a `name`, only that one, with its `largest` passes."""
        return self._call("GET", f"owners?{urlencode({'name': name})}", list[Owner])

    def get_pass(self, run: int, name: str = PROMPT) -> Pass:
        return self._call("GET", _run_path(run, name), Pass)

    def control_pass(self, run: int, name: str, action: Literal["pause", "resume", "cancel", "discard", "accept-failures"]) -> Pass:
        """Controls one of your passes. "discard" cancels it and deletes its outputs, which cannot be undone."""
        return self._call("POST", f"{_run_path(run, name)}/{_checked(action)}", Pass)

    def result(self, run: int, stream: str, frame: int, pass_name: str = PROMPT) -> Result:
        """One result, with its inputs and their checksums."""
        return self._call("GET", f"{path_of(run, stream, frame, pass_name)}/result", Result)

    def results(self, run: int, name: str = PROMPT, *, after: str | None = None, inputs: bool = False) -> Iterator[Result]:
        """The results that are committed so far, each once: from the first, or behind the one whose cursor is `after`.

        With `inputs`, each lists what it was made from.
        """
        # `inputs` gives provenance with no request for each result; the gain was not measured. It is off because it lengthens every row.
        # Turn it on to check what tasks read. journal/inputs-and-files.md is about inputs, but not about this switch.
        counted, yielded = self.get_pass(run, name).done, 0
        backoff = Backoff(self._connection.patience)
        cursor = after
        while True:
            for result in self._list_results(run, name, cursor, follow=False, inputs=inputs):
                cursor, yielded = result.cursor, yielded + 1
                yield result
            if after or yielded >= counted:
                return
            # The keeper that listed them may be behind the one that counted them.
            backoff.wait(IncompleteError(f"pass {name} of run {run} has {counted} results, but only {yielded} were listed"))

    def follow(self, run: int, name: str = PROMPT, *, after: str | None = None) -> Iterator[Result]:
        """`results`, and then each new result until the pass is complete.

        Raises IncompleteError if the pass is cancelled, if a result awaits a redo, or if those that were given no longer stand.
        """
        given_as_replaced = {}
        for result in self._follow(run, name, after):
            if result.replaced_in and not result.redo:
                given_as_replaced[result.stream, result.frame] = result.replaced_in
            yield result
        for result in self._check_whole(self.get_pass(run, name)):
            if given_as_replaced.get((result.stream, result.frame)) != result.replaced_in:
                replaced = f"the result of {result.stream}/{result.frame} has been replaced in pass {result.replaced_in}"
                raise IncompleteError(f"{replaced}; list them again from the first")

    def _check_whole(self, state: Pass) -> list[Result]:
        """Raises IncompleteError unless a pass is whole. Returns the results that no longer stand, and have been replaced."""
        if not state.complete:
            raise IncompleteError(_unfinished(state))
        if state.suspect:
            raise IncompleteError(_has_suspects(state))
        replaced = []
        gathers, rolls = state.groups or state.span is not None or state.input, any(file.rolling for file in state.newest.values())
        if gathers or rolls or state.distrusted or state.file_incomplete or state.recovered:
            for result in self.results(state.run, state.name):
                if result.redo:
                    raise IncompleteError(_awaits_redo(state.name, result))
                if result.replaced_in and (result.incomplete or result.status == "failed"):
                    replaced.append(result)
        if state.doubt:
            raise IncompleteError(_in_doubt(state.run, state.name, state.doubt))
        return replaced

    def _follow(self, run: int, name: str, after: str | None) -> Iterator[Result]:
        self._connection.ask(self._attempt("GET", f"{_run_path(run)}?passes=false", None), outwait=True)  # the run may not exist
        cursor, yielded = after, 0
        backoff = Backoff(self._connection.patience)
        while True:
            for result in self._list_results(run, name, cursor, follow=True):
                cursor, yielded = result.cursor, yielded + 1
                backoff.reset()
                yield result
            state = self.get_pass(run, name)
            if state.complete and (after or yielded == state.done):
                return
            if state.complete:
                raise _EndChangedError(
                    f"{yielded} results were listed, but run {run}'s end was changed, and it has {state.done}; list them again"
                )
            incomplete = IncompleteError(_unfinished(state))
            if state.state == "cancelled":
                raise incomplete
            backoff.wait(incomplete)  # it was complete for the keeper that ended the listing

    def wait(self, run: int, name: str = PROMPT) -> Pass:
        """Returns when a pass is complete. Some of its results may be failures. Raises IncompleteError if one awaits a redo."""
        while True:
            with suppress(_EndChangedError):  # the caller has been given no result, so it can begin again
                for _ in self._follow(run, name, None):
                    pass
                state = self.get_pass(run, name)
                self._check_whole(state)
                return state

    def wait_all(self, runs: Iterable[int | Run], name: str = PROMPT, progress: Callable[[int, int], object] | None = None) -> list[Pass]:
        """`wait` for each of some runs. Now and then it gives `progress` the results that all of them have, and those that are due."""
        states = {run: self.get_pass(run, name) for run in _numbers(runs)}
        while True:
            if progress:
                progress(sum(state.done for state in states.values()), sum(state.due for state in states.values()))
            running = [run for run, state in states.items() if state.state not in ("complete", "cancelled")]
            if not running:
                break
            for run in running:
                time.sleep(max(0.5 / len(running), 0.01))
                with suppress(BehindError):  # the ledger or the link may come back
                    states[run] = self.get_pass(run, name)
        for state in states.values():
            self._check_whole(state)
        return list(states.values())

    def _list_results(self, run: int, name: str, cursor: str | None, follow: bool, inputs: bool = False) -> Iterator[Result]:
        """Reads one listing to its end. If its keeper fails, it goes on behind the last result at another."""

        def begin(keeper: str) -> tuple[str, BaseHTTPResponse]:
            query = urlencode({"after": cursor or "", "follow": str(follow).lower(), "inputs": str(inputs).lower()})
            try:
                return keeper, self._connection.request("GET", f"{keeper}/v1/{_run_path(run, name)}/results?{query}")
            except StatusError as error:
                if error.status == 409:  # the run's end was corrected
                    raise _EndChangedError(error.detail) from None
                raise

        backoff = Backoff(self._connection.patience)
        while True:
            keeper, answer = self._connection.ask(begin, outwait=follow)
            try:
                for line in lines(answer):
                    backoff.reset()
                    if line:
                        result = msgspec.json.decode(line, type=Result)
                        cursor = result.cursor
                        yield result
                return
            except Transient as error:
                self._connection.shun(keeper)
                backoff.wait(UnreachableError(f"no answer: {error}"))


def _has_suspects(state: Pass) -> str:
    return (
        f"pass {state.name} of run {state.run} has {state.suspect} suspect failures, which are redone once its program works; "
        f"if the frames are bad, run `butterfly pass accept-failures {state.run} {state.name}`"
    )


def _ranges(frames: Iterable[int]) -> list[dict[str, int]]:
    ranges: list[dict[str, int]] = []
    for n in sorted(set(as_numbers(frames, "frames"))):
        if ranges and ranges[-1]["to"] == n:
            ranges[-1]["to"] += 1
        else:
            ranges.append({"from": n, "to": n + 1})
    return ranges


def _numbers(runs: int | Iterable[int | Run]) -> list[int]:
    """A Run that was deleted is left out, so that a listing can be passed on as it is. No run at all is most likely a mistake."""
    given = runs if isinstance(runs, Iterable) and not isinstance(runs, str | bytes) else [runs]
    numbers = [run.run if isinstance(run, Run) else run for run in given if not (isinstance(run, Run) and run.deleted)]
    if not numbers:
        raise ValueError("no run was given")
    return as_numbers(numbers, "runs")


def _instant(at: date, days_later: int) -> str:
    if not isinstance(at, datetime):
        at = datetime(at.year, at.month, at.day, tzinfo=UTC) + timedelta(days=days_later)
    return at.astimezone(UTC).isoformat()
