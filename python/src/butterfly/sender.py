"""A sender with a queue, for a readout's loop."""

import logging
import operator
import os
import queue
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress

from .connection import Backoff, Connection
from .delivery import Delivery, Receipt
from .ending import Ending, reprieve
from .errors import Error, QueueFullError, UnreachableError, Unsent, UnsentError
from .kept import SHORT_PAUSE, Kept
from .statements import Statement
from .values import as_bytes

_log = logging.getLogger("butterfly")
_CLOSED = "the sender is closed"

CONNECTIONS = 4
# A small frame spends its time waiting for a sync, which many can share. So this many may be on their way, within this many bytes,
# while frames are queuing and each is acknowledged within this many seconds. At a slow buffer they would all be stuck.
SMALL_FRAMES, SMALL_BYTES, QUICK_UPLOAD = 16, 1 << 20, 0.15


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
        self._queue: queue.SimpleQueue[tuple[int, float, tuple[int, int, bytes]] | None] = queue.SimpleQueue()  # None ends a worker
        self._closed = threading.Event()
        self._calling = threading.Lock()  # held during on_unsent
        self._changed = threading.Condition()  # guards the rest
        self._owed: OrderedDict[int, None] = OrderedDict()  # the turns of the frames that are in the queue or on their way
        self._turns = self._owed_bytes = 0
        self._unsent: list[Unsent] = []
        self._unsent_bytes = 0
        self._statements: list[Statement] = []  # that no flush has waited for
        self._patience = float("inf")  # until it is closed, or its process is terminated
        self._kept = Kept(self._changed, connection, stream, self._hand_back, is_heard=on_unsent is not None)
        self._connections, self._small_frames = connections, 0  # see SMALL_FRAMES
        self._under_way = self._bytes_under_way = 0
        self._taking = threading.Lock()  # held by the worker whose turn it is to take a frame from the queue
        # Half of them stand in for those that are uploading to a slow buffer.
        self._workers = [threading.Thread(target=self._work, daemon=True) for _ in range(2 * connections)]
        for thread in (*self._workers, threading.Thread(target=self._watch, daemon=True)):
            thread.start()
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

    def send(self, run: int, frame: int, data: bytes | bytearray | memoryview, *, block: bool = False) -> None:
        """Queues a frame, and returns at once. Anything but `bytes` is copied first, so its memory may be used again.

        If the frames that are not yet on two machines fill the sender's memory, it raises QueueFullError, or with `block` waits.
        """
        if os.getpid() != self._process:
            raise Error("a forked process must make a sender of its own")
        run, frame = operator.index(run), operator.index(frame)
        data = as_bytes(data)
        size = len(data)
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
            self._queue.put((self._turns, time.monotonic(), (run, frame, data)))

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
        for _ in self._workers:
            self._queue.put(None)
        try:
            self.flush()
        finally:
            self._ending.cancel()

    def _stop(self) -> None:
        with self._changed:
            self._patience = 0
            self._closed.set()
            self._changed.notify_all()
        self._kept.abandon(Error(_CLOSED))

    def _next(self) -> tuple[int, float, tuple[int, int, bytes]] | None:
        """Gives the oldest frame once a connection is free."""
        with self._taking:
            if (item := self._queue.get()) is not None:
                size = len(item[2][2])
                with self._changed:
                    while not self._has_free_connection(size):
                        self._changed.wait(SHORT_PAUSE)
                    self._under_way += 1
                    self._bytes_under_way += size
            return item

    def _has_free_connection(self, size: int) -> bool:
        """Uploads to a slow buffer do not count, or it would hold up the stream."""
        return (
            self._under_way < self._connections
            or (self._under_way < self._small_frames and self._bytes_under_way + size <= SMALL_BYTES)
            or self._under_way < self._connections + self._connection.route(self._stream).slow_uploads()
        )

    def _work(self) -> None:
        for turn, since, queued in iter(self._next, None):
            only_copy, began = None, time.monotonic()
            try:
                only_copy = self._deliver(*queued, since)
            except Exception as error:
                self._hand_back(Unsent(*queued, error))
                if isinstance(error, UnreachableError):  # the patience is over, and so it is for the rest of the queue
                    self._stop()
            with self._changed:
                if only_copy:
                    self._kept.add(*only_copy)
                if self._closed.is_set():
                    self._kept.stop_timing()
                self._note_upload(len(queued[2]), time.monotonic() - began)
                del self._owed[turn]
                self._under_way -= 1
                self._bytes_under_way -= len(queued[2])
                self._owed_bytes -= len(queued[2])
                self._changed.notify_all()

    def _note_upload(self, size: int, took: float) -> None:
        may_widen = took < QUICK_UPLOAD and len(self._owed) > self._connections >= CONNECTIONS and not self._closed.is_set()
        self._small_frames = SMALL_FRAMES if may_widen else 0
        if len(self._workers) < self._small_frames and size * len(self._workers) < SMALL_BYTES:
            with suppress(RuntimeError):  # no thread can start in an exit handler, and the others will do
                (worker := threading.Thread(target=self._work, daemon=True)).start()
                self._workers.append(worker)

    def _deliver(self, run: int, frame: int, data: bytes, since: float) -> tuple[Delivery, Receipt] | None:
        """Gives the frame and its buffer, unless a second machine has it already."""
        if self._closed.is_set():
            raise Error(_CLOSED)
        delivery = Delivery(self._connection, run, self._stream, frame, data, self._wait, "&until=copied&async=true")
        receipt = delivery.deliver(_Persistence(lambda: self._patience, frame), time.monotonic() - since)
        return None if receipt.copied else (delivery, receipt)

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
