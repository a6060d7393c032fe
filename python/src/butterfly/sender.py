"""A sender with a queue, for a readout's loop."""

import atexit
import logging
import multiprocessing.util
import operator
import os
import queue
import threading
import time
from collections.abc import Callable
from functools import partial

from .connection import Backoff, Connection
from .delivery import Delivery
from .errors import Error, QueueFullError, Unsent, UnsentError
from .kept import SHORT_PAUSE, Kept

_log = logging.getLogger("butterfly")
_CLOSED = "the sender is closed"


class _UntilClosed(Backoff):
    """Paces the attempts at a frame, and gives up only when the sender is closed."""

    def __init__(self, closed: threading.Event, frame: int) -> None:
        super().__init__(float("inf"))
        self._closed, self._frame = closed, frame

    def wait(self, give_up: Exception) -> None:
        if self._closed.is_set():
            raise give_up
        _log.warning("sending frame %d again: %s", self._frame, give_up)
        super().wait(give_up)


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
        self._queue: queue.SimpleQueue[tuple[int, int, bytes] | None] = queue.SimpleQueue()  # None ends a worker
        self._closed = threading.Event()
        self._calling = threading.Lock()  # held during on_unsent
        self._changed = threading.Condition()  # guards the rest
        self._owed_frames = self._owed_bytes = 0  # in the queue or on their way
        self._unsent: list[Unsent] = []
        self._unsent_bytes = 0
        self._kept = Kept(
            self._changed, connection.patience, lambda lost, why: self._hand_back(Unsent(lost.run, lost.frame, lost.data, why))
        )
        self._workers = [threading.Thread(target=self._work, daemon=True) for _ in range(connections)]
        for thread in (*self._workers, threading.Thread(target=self._watch, daemon=True)):
            thread.start()
        self._process = os.getpid()
        atexit.register(self._at_exit)
        self._at_childs_exit = multiprocessing.util.Finalize(None, self.flush, exitpriority=0)  # its children skip atexit

    def _at_exit(self) -> None:
        """A script that just ends must not drop its queue."""
        if os.getpid() == self._process:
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

        If the frames that no buffer has taken yet fill the sender's memory, it raises QueueFullError, or with `block` waits.
        """
        if os.getpid() != self._process:
            raise Error("a forked process must make a sender of its own")
        run, frame = operator.index(run), operator.index(frame)
        data = data if isinstance(data, bytes) else memoryview(data).tobytes()
        with self._changed:
            while (used := self._owed_bytes + self._unsent_bytes) and used + len(data) > self._memory:
                if not block or not self._owed_frames:
                    waiting = f"{self._owed_frames} frames wait for a buffer, and {len(self._unsent)} that have failed wait for flush"
                    raise QueueFullError(f"frame {frame} was not queued, so keep it: {waiting}")
                self._changed.wait()
            if self._closed.is_set():
                raise Error(_CLOSED)
            self._owed_frames += 1
            self._owed_bytes += len(data)
            self._kept.shrink_to(self._memory - used - len(data))
            self._queue.put((run, frame, data))

    def flush(self) -> None:
        """Returns once every frame is on two machines, or still in its buffer after two seconds in which no site has taken it.

        Raises UnsentError with the frames that failed, unless `on_unsent` has had them.
        """
        with self._changed:
            self._changed.wait_for(lambda: not self._owed_frames)
            is_settled = partial(self._kept.is_settled, time.monotonic())
            self._changed.wait_for(lambda: self._closed.is_set() or is_settled())
            unsent, self._unsent, self._unsent_bytes = self._unsent, [], 0
        if unsent:
            raise UnsentError(unsent)

    def close(self) -> None:
        """Stops, and hands back the frames that no buffer has taken, as `flush` does. Call that first."""
        atexit.unregister(self._at_exit)
        self._at_childs_exit.cancel()
        with self._changed:
            self._closed.set()
            self._changed.notify_all()
        for _ in self._workers:
            self._queue.put(None)
        self.flush()

    def _work(self) -> None:
        while queued := self._queue.get():
            try:
                self._deliver(*queued)
            except Exception as error:
                self._hand_back(Unsent(*queued, error))
            with self._changed:
                self._owed_frames -= 1
                self._owed_bytes -= len(queued[2])
                self._changed.notify_all()

    def _deliver(self, run: int, frame: int, data: bytes) -> None:
        if self._closed.is_set():
            raise Error(_CLOSED)
        delivery = Delivery(self._connection, run, self._stream, frame, data, self._wait, "&until=copied&async=true")
        receipt = delivery.deliver(_UntilClosed(self._closed, frame))
        if not receipt.copied:
            with self._changed:
                self._kept.add(delivery, receipt.buffer)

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
                self._changed.wait_for(lambda: self._closed.is_set() or len(self._kept))
            if self._closed.wait(pause):
                return
            pause = self._kept.sweep()
