"""States a stream's extents, so that no frame waits for a keeper. The rules are those of client/statements.go."""

import json
import threading
import time
from contextlib import suppress

from .connection import CONNECT_TIMEOUT, Connection, chunks
from .errors import BehindError, Error, UnreachableError
from .kept import LONG_PAUSE


class Statement:
    """An extent on its way to the keepers. It is repeated until one has answered, or its sender is closed."""

    def __init__(self, connection: Connection, closed: threading.Event, run: int, stream: str, ends: dict[str, int]) -> None:
        self._connection, self._closed, self._run, self._stream = connection, closed, run, stream
        self._body = json.dumps(ends).encode()
        self._error: Error | None = UnreachableError("no keeper has answered")
        self._is_over = threading.Event()
        threading.Thread(target=self._repeat, daemon=True).start()

    def _put(self, keeper: str) -> None:
        url = f"{keeper}/v1/runs/{self._run:d}/streams/{self._stream}/extent?once=true"
        answer = self._connection.request("PUT", url, self._body, {"Content-Type": "application/json"})
        with suppress(Error):  # it is read only so that the socket is used again
            b"".join(chunks(answer))

    def _repeat(self) -> None:
        while not self._is_over.is_set():
            try:
                self._connection.ask(self._put)
                self._error = None
            except Error as error:
                self._error = error
            if not isinstance(self._error, UnreachableError | BehindError) or self._closed.wait(LONG_PAUSE):
                self._is_over.set()

    def failure(self, flush_began: float) -> str | None:
        """Waits with the client's patience, and says why the extent has not been stated."""
        if not self._closed.is_set():
            self._is_over.wait(min(flush_began + max(self._connection.patience, CONNECT_TIMEOUT) - time.monotonic(), threading.TIMEOUT_MAX))
        return f"the extent of {self._stream} in run {self._run} has not been stated: {self._error}" if self._error else None
