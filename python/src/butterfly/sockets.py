"""The open sockets to a cluster's nodes, which all the clients of a process share."""

import fcntl
import http.client
import os
import select
import ssl
import termios
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any

import urllib3
from urllib3.connection import HTTPSConnection

# urllib3 chooses a request's socket, and has no argument by which a caller could look at that first.
_check: ContextVar[Callable[[str], None] | None] = ContextVar("check", default=None)


@contextmanager
def checking(check: Callable[[str], None]) -> Iterator[None]:
    """Calls `check` with the node's certificate before a request with a token is written. It raises to prevent that."""
    before = _check.set(check)
    try:
        yield
    finally:
        _check.reset(before)


class _Answer(http.client.HTTPResponse):
    """Reads past the status 102, by which a buffer shows progress. http.client would take it for the answer."""

    def begin(self) -> None:
        super().begin()
        while self.status == http.HTTPStatus.PROCESSING:
            self.headers = None  # type: ignore[assignment]  # or begin would do nothing
            super().begin()


class _Socket(HTTPSConnection):
    """Remembers its peer's certificate, which cannot be asked for once the peer has hung up."""

    response_class = _Answer
    certificate: str | None = None

    def connect(self) -> None:
        super().connect()
        if isinstance(self.sock, ssl.SSLSocket):
            self.certificate = ssl.DER_cert_to_PEM_cert(self.sock.getpeercert(binary_form=True) or b"")

    def putheader(self, header: Any, *values: Any) -> None:
        if header == "Authorization" and self.certificate and (check := _check.get()):
            check(self.certificate)
        super().putheader(header, *values)

    def send(self, data: Any) -> None:
        """The timeout bounds only a lack of progress here. In `sendall` it would bound the whole of a body."""
        if not isinstance(sock := self.sock, ssl.SSLSocket):
            return super().send(data)
        rest, silence = memoryview(data).cast("B"), sock.gettimeout()
        sock.setblocking(False)
        try:
            while rest:
                try:
                    rest = rest[sock.send(rest) :]
                except ssl.SSLWantWriteError:
                    _await_room(sock, silence)
        finally:
            sock.settimeout(silence)


def _await_room(sock: ssl.SSLSocket, silence: float | None) -> None:
    """The kernel makes room in lumps, which are rare on a slow link. Meanwhile a node's interim answers, unread, show its progress."""
    room = select.poll()
    room.register(sock, select.POLLOUT)
    unread = None
    while unread != (unread := fcntl.ioctl(sock, termios.FIONREAD, bytes(4))):
        if room.poll(silence and silence * 1000):
            return
    raise TimeoutError("the node stopped taking the request")


class _SocketsToNode(urllib3.HTTPSConnectionPool):
    ConnectionCls = _Socket


def certificate_of(answer: urllib3.BaseHTTPResponse) -> str | None:
    """The certificate of the node that gave an answer, whose body must be unread."""
    return answer.connection.certificate if isinstance(answer.connection, _Socket) else None


class Sockets:
    """The sockets to the nodes that one authority vouches for. A socket carries no token, so any client may use it."""

    def __init__(self, authority: str) -> None:
        self.authority = authority
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.load_verify_locations(cadata=authority)
        self._pools: dict[int, urllib3.PoolManager] = {}

    def pool(self) -> urllib3.PoolManager:
        # A forked process must not share its parent's sockets, or each would read the other's answers.
        if (pool := self._pools.get(os.getpid())) is None:
            pool = urllib3.PoolManager(num_pools=256, maxsize=32, ssl_context=self._tls)
            pool.pool_classes_by_scheme = {**pool.pool_classes_by_scheme, "https": _SocketsToNode}
            self._pools[os.getpid()] = pool
        return pool

    def close_idle(self) -> None:
        self._pools.clear()


@cache
def sockets_of(authority: str) -> Sockets:
    """fsspec makes a client for each file, so sockets that belonged to a client would use up the descriptors."""
    return Sockets(authority)
