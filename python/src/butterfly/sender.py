"""A sender with a queue, for a readout's loop."""

import logging
import operator
import os
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from .batch import BATCH_BYTES, BATCH_FRAMES, MAX_ATTRIBUTES, SMALL_FRAME, offer_batch
from .connection import Backoff, Connection
from .delivery import Delivery, Receipt, decode_attributes, encode_attributes
from .ending import Ending, reprieve
from .errors import Error, QueueFullError, UnreachableError, Unsent, UnsentError
from .kept import SHORT_PAUSE, Kept
from .statements import Statement
from .values import as_bytes

_log = logging.getLogger("butterfly")
_CLOSED = "the sender is closed"

CONNECTIONS = 4
# Small frames go in batches only to a buffer that has just acknowledged an upload within this many seconds.
# At a slow one they would all be stuck.
QUICK_UPLOAD = 0.15


@dataclass(slots=True)
class _Queued:
    turn: int
    since: float
    run: int
    frame: int
    data: bytes
    attributes: bytes
    alone: bool  # it may not go in a batch
    settled: bool = False  # a buffer has it, or it has been handed back
    only_copy: tuple[Delivery, Receipt] | None = None  # unless a second machine has it


class _Persistence(Backoff):
    """Paces the attempts at a frame, with whatever patience its sender has at the time."""

    def __init__(self, patience: Callable[[], float], frame: int) -> None:
        super().__init__(patience())
        self._patience_now, self._frame = patience, frame

    def wait(self, give_up: Exception) -> None:
        self._patience = self._patience_now()
        super().wait(give_up)
        _log.warning("sending frame %d again: %s", self._frame, give_up)


class Sender:
    """Sends one stream's frames from a queue, and keeps each until two machines have it. `Client.sender` makes one.

    Threads may share it, but forked processes may not. Leaving a `with` block flushes and closes it.
    """

    def __init__(
        self, connection: Connection, stream: str, memory: int, connections: int, wait: float, on_unsent: Callable[[Unsent], None] | None
    ) -> None:
        if memory <= 0 or connections <= 0 or wait < 0:
            raise ValueError("a sender needs some memory, at least one connection, and a wait that is not negative")
        self._connection, self._stream, self._memory, self._wait, self._on_unsent = connection, stream, memory, wait, on_unsent
        self._closed = threading.Event()
        self._calling = threading.Lock()  # held during on_unsent
        lock = threading.RLock()  # guards the rest
        self._changed, self._queued = threading.Condition(lock), threading.Condition(lock)
        self._queue: deque[_Queued] = deque()
        self._owed: OrderedDict[int, None] = OrderedDict()  # the turns of the frames that are in the queue or on their way
        self._turns = self._owed_bytes = 0
        self._unsent: list[Unsent] = []
        self._unsent_bytes = 0
        self._statements: list[Statement] = []  # that no flush has waited for
        self._patience = float("inf")  # until it is closed, or its process is terminated
        self._kept = Kept(self._changed, connection, stream, self._hand_back, is_heard=on_unsent is not None)
        self._connections, self._under_way = connections, 0  # requests
        self._quick: str | None = None  # see QUICK_UPLOAD
        self._taking = threading.Lock()  # held by the worker whose turn it is to take a frame from the queue
        # Half of them stand in for those that are uploading to a slow buffer.
        for target in [self._work] * (2 * connections) + [self._watch]:
            threading.Thread(target=target, daemon=True).start()
        self._process = os.getpid()
        self._ending = Ending(self._finish)

    def _finish(self, terminated: bool) -> None:
        """A process that just ends must not drop its queue. One that is terminated must not wait for ever either."""
        if terminated:
            self._patience = min(self._patience, self._connection.patience)
        self.__exit__()

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.flush()
        finally:
            self.close()

    def send(
        self,
        run: int,
        frame: int,
        data: bytes | bytearray | memoryview,
        *,
        attributes: Mapping[str, str] | None = None,
        block: bool = False,
    ) -> None:
        """Queues a frame, and returns at once. Anything but `bytes` is copied first, so its memory may be used again.

        If the frames that are not yet on two machines fill the sender's memory, it raises QueueFullError, or with `block` waits.
        `attributes` are part of the frame: at most 1 KiB as JSON, of which `name` and `time` (RFC 3339) have a meaning.
        """
        if os.getpid() != self._process:
            raise Error("a forked process must make a sender of its own")
        run, frame = operator.index(run), operator.index(frame)
        data = as_bytes(data)
        size, encoded = len(data), encode_attributes(attributes)
        with self._changed:
            while not self._closed.is_set() and not self._make_room(size, block):
                if not block or not (self._owed or self._kept.bytes):
                    waiting = f"{len(self._owed)} frames wait for a buffer, {self._kept.bytes} bytes for a second machine"
                    failed = f"{len(self._unsent)} frames that have failed wait for flush"
                    raise QueueFullError(f"frame {frame} was not queued, so keep it: {waiting}, and {failed}")
                self._changed.wait()
            if self._closed.is_set():
                raise Error(_CLOSED)
            if reprieve.has_begun:  # or its flush could go on for ever
                raise Error(f"frame {frame} was not queued, since the process is being terminated")
            self._turns += 1
            self._owed[self._turns] = None
            self._owed_bytes += size
            alone = size > SMALL_FRAME or len(encoded) > MAX_ATTRIBUTES or self._connections < CONNECTIONS
            self._queue.append(_Queued(self._turns, time.monotonic(), run, frame, data, encoded, alone))
            if len(self._queue) == 1:
                self._queued.notify()

    def state_extent(self, run: int, *, start: int | None = None, stop: int | None = None) -> None:
        """Says that the stream's first frame in a run is `start`, that its last is `stop` - 1, or both. Each can be said once.

        It returns at once, and no frame waits for it. `flush` raises an Error unless a keeper has accepted it.
        A sender states no end by itself, since a readout that stops may have failed.
        """
        ends = {name: operator.index(end) for name, end in (("from", start), ("to", stop)) if end is not None}
        if not ends:
            raise ValueError("an extent needs start, stop or both")
        if os.getpid() != self._process:
            raise Error("a forked process must make a sender of its own")
        with self._changed:
            if self._closed.is_set():
                raise Error(_CLOSED)
            self._statements.append(Statement(self._connection, self._closed, operator.index(run), self._stream, ends))

    def _await_statements(self, flush_began: float) -> list[str]:
        failures = []
        for statement in list(self._statements):
            if failure := statement.failure(flush_began):
                _log.error("%s", failure)
                failures.append(failure)
            with self._changed:
                if statement in self._statements:
                    self._statements.remove(statement)
        return failures

    def _make_room(self, size: int, block: bool) -> bool:
        """A frame that is larger than all the memory fits once it is alone."""
        used = self._owed_bytes + self._unsent_bytes
        left = self._memory - used - size
        if used and left < 0:
            return False
        return self._kept.shrink_to(max(left, 0)) or (not block and self._kept.give_up_lost(max(left, 0)))

    def flush(self) -> None:
        """Returns once every frame is on two machines, or its buffer still has it after two seconds in which no site has taken any.

        Raises UnsentError with the frames that failed, unless `on_unsent` has had them. Among them are those whose buffer
        has lost them or is silent, and which none has taken again within the client's patience.
        It does not wait for frames that other threads send meanwhile.
        """
        unstated = self._await_statements(time.monotonic())
        with self._changed:
            last = self._turns
            self._changed.wait_for(lambda: next(iter(self._owed), last + 1) > last)
            began, kept = time.monotonic(), self._kept
            kept.flushes += 1
            try:
                self._changed.notify_all()
                self._changed.wait_for(lambda: not kept.reporting and (self._closed.is_set() or kept.is_settled(began)))
            finally:
                kept.flushes -= 1
            unsent, self._unsent, self._unsent_bytes = self._unsent, [], 0
            forgotten, kept.lost_forgotten = kept.lost_forgotten, []
        if unsent or forgotten:
            raise UnsentError(unsent, forgotten)
        if unstated:
            raise Error("; ".join(unstated))

    def close(self) -> None:
        """Stops, and hands back the frames that no buffer has, as `flush` does. Call that first."""
        self._stop()
        try:
            self.flush()
        finally:
            self._ending.cancel()

    def _stop(self) -> None:
        with self._changed:
            self._patience, self._quick = 0, None
            self._closed.set()
            self._queued.notify()
            self._changed.notify_all()
        self._kept.abandon(Error(_CLOSED))

    def _next(self) -> tuple[list[_Queued], str]:
        """Gives the oldest frame once a connection is free, with those that may go with it and their buffer, or none once all is over."""
        with self._taking, self._changed:
            self._queued.wait_for(lambda: self._queue or self._closed.is_set())
            if not self._queue:
                return [], ""
            while not self._has_free_connection():
                self._queued.wait(SHORT_PAUSE)
            self._under_way += 1
            frames = [first := self._queue.popleft()]
            room = BATCH_BYTES - len(first.data)
            if first.alone or not self._queue or not self._quick:
                return frames, ""
            in_turn = self._connection.route(self._stream).first(len(first.data), time.monotonic() - first.since)
            while in_turn == self._quick and self._queue and len(frames) < BATCH_FRAMES:
                room -= len((following := self._queue[0]).data)
                if room < 0 or following.alone or following.run != first.run:
                    break
                frames.append(self._queue.popleft())
            return frames, self._quick

    def _has_free_connection(self) -> bool:
        """Uploads to a slow buffer do not count, or it would hold up the stream."""
        beyond = self._under_way - self._connections
        return beyond < 0 or beyond < self._connection.route(self._stream).slow_uploads()

    def _work(self) -> None:
        while True:
            frames, buffer = self._next()
            if not frames:
                return
            began = time.monotonic()
            taker = self._deliver_together(frames, buffer) if len(frames) > 1 else self._deliver(frames[0])
            with self._changed:
                self._quick = taker if time.monotonic() - began < QUICK_UPLOAD and not self._closed.is_set() else None
                self._finish_request(frames)
            del frames  # or an idle thread would keep their bytes

    def _finish_request(self, frames: Sequence[_Queued]) -> None:
        self._queue.extendleft(queued for queued in reversed(frames) if not queued.settled)
        for queued in frames:
            if queued.only_copy:
                self._kept.add(*queued.only_copy)
            if queued.settled:
                del self._owed[queued.turn]
                self._owed_bytes -= len(queued.data)
        if self._closed.is_set():
            self._kept.stop_timing()
        self._under_way -= 1
        if self._queue:
            self._queued.notify()
        self._changed.notify_all()

    def _delivery(self, queued: _Queued) -> Delivery:
        terms = "&until=copied&async=true"
        return Delivery(self._connection, queued.run, self._stream, queued.frame, queued.data, queued.attributes, self._wait, terms)

    def _deliver(self, queued: _Queued) -> str | None:
        """Settles a frame, and names the buffer that has taken it."""
        try:
            if self._closed.is_set():
                raise Error(_CLOSED)
            delivery = self._delivery(queued)
            receipt = delivery.deliver(_Persistence(lambda: self._patience, queued.frame), time.monotonic() - queued.since)
        except Exception as error:
            self._fail(queued, error)
            if isinstance(error, UnreachableError):  # the patience is over, and so it is for the rest of the queue
                self._stop()
            return None
        queued.settled, queued.only_copy = True, None if receipt.copied else (delivery, receipt)
        return receipt.buffer

    def _deliver_together(self, frames: Sequence[_Queued], buffer: str) -> str | None:
        """Settles the frames that one request can, and names the buffer if it has answered."""
        deliveries, outcomes = [self._delivery(queued) for queued in frames], []
        with suppress(Exception):  # whatever it was, the next frame goes alone, and meets it again if it lasts
            outcomes = offer_batch(self._connection, self._stream, buffer, deliveries)
        for queued, delivery, outcome in zip(frames, deliveries, outcomes, strict=False):
            if isinstance(outcome, Receipt):
                queued.settled, queued.only_copy = True, None if outcome.copied else (delivery, outcome)
            elif outcome:
                self._fail(queued, outcome)
            else:
                queued.alone = True
        return buffer if outcomes else None

    def _fail(self, queued: _Queued, error: Exception) -> None:
        self._hand_back(Unsent(queued.run, queued.frame, queued.data, error, decode_attributes(queued.attributes)))
        queued.settled = True

    def _hand_back(self, unsent: Unsent) -> None:
        _log.error("run %d, frame %d of %s was not sent: %s", unsent.run, unsent.frame, self._stream, unsent.error)
        if self._on_unsent:
            try:
                with self._calling:
                    return self._on_unsent(unsent)
            except Exception:
                _log.exception("on_unsent failed, so flush will raise the frame")
        with self._changed:
            self._unsent.append(unsent)
            self._unsent_bytes += len(unsent.data)

    def _watch(self) -> None:
        pause = SHORT_PAUSE
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._closed.is_set() or self._kept.has_questions())
            if self._closed.wait(pause):
                with self._changed:
                    return self._kept.stop_timing()
            pause = self._kept.sweep()
