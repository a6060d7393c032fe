"""Finds the cluster and the token, and repeats a request until some node answers it. The rules are those of the Go client."""

import json
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar

import urllib3
from urllib3 import BaseHTTPResponse

from .bearer import Bearer
from .errors import BehindError, Error, NotFoundError, StatusError, UnreachableError
from .lookout import Lookout, shared_lookout
from .route import Route
from .sockets import checking, sockets_of

T = TypeVar("T")

# In seconds. There is no limit on a whole request: a node is given up when it moves no byte, never because it is slow.
CONNECT_TIMEOUT = 3
STALL_TIMEOUT = 12
# A keeper that has failed is tried last for this long, so that a dark site costs a timeout only now and then.
SHUN_FOR = 30

BEHIND_HEADER = "Butterfly-Behind"
VERSION_HEADER = "Butterfly-Version"
# How often a keeper is asked at once, while others' commands overtake ours.
MAX_VERSIONS = 16


class Transient(Error):
    """A failure that may not happen again, at another node or a moment later. Callers of the package never see it."""


class Stalled(Transient):
    """A node has shown no progress for as long as it was allowed."""


class Behind(Transient):
    """The answer of a keeper that may be behind."""


class AbsentBehind(Behind):
    """Such a keeper's 404."""


class CutOff(Transient):
    """A keeper that hears no other location has left a read to the other site."""


class Denied(StatusError):
    """A node's 401 for the token."""


class Untrusted(Error):
    """A node's certificate is not valid."""


class Overtaken(StatusError):
    """The refusal of a change that does not name the present version of what it changes."""

    version = ""


class Command:
    """What all attempts at one change have in common: a version, so that one which arrives late cannot undo a later command."""

    def __init__(self) -> None:
        self._version: str | None = None
        self._in_doubt = False  # an attempt with this version may have been carried out, or may yet be

    def attempt(self, send: Callable[[Mapping[str, str]], T]) -> T:
        """Calls `send` with the version's header, and again with the version that the keeper names if that is safe."""
        left = MAX_VERSIONS
        while True:
            left -= 1
            try:
                return send({VERSION_HEADER: self._version or "ask"})
            except Transient:
                self._in_doubt = self._version is not None
                raise
            except Overtaken as refusal:
                if self._in_doubt or not left:
                    raise
                self._version = refusal.version


class Backoff:
    """Paces the attempts at one request."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self.reset()

    def reset(self, pause: float = 0.05) -> None:
        """Restores all the patience, after progress."""
        self._first_failure: float | None = None
        self._pause = pause

    def wait(self, give_up: Exception) -> None:
        """Returns when it is time to try again, or raises `give_up`."""
        if self._first_failure is None:
            self._first_failure = time.monotonic()
        if time.monotonic() - self._first_failure >= self._patience:
            raise give_up
        time.sleep(self._pause)
        self._pause = min(2 * self._pause, 1)


class Connection:
    """The addresses of a cluster's keepers and buffers, and the open sockets to them."""

    def __init__(self, path: str | os.PathLike[str] | None, site: str | None, token: str | None, patience: float) -> None:
        path = path or os.environ.get("BUTTERFLY_CONNECT")
        if not path:
            raise Error("which cluster? Give the path of a connection file, or set BUTTERFLY_CONNECT")
        try:
            file = json.loads(Path(path).read_text())
            self._sockets = sockets_of((Path(path).parent / file["ca"]).read_text("ascii", errors="ignore"))
            self._bearer = Bearer(token, Path(path), file.get("token"))
            self.buffers: dict[str, str] = file["streams"]
            self._standbys: dict[str, list[str]] = file.get("standbys") or {}
            keepers: dict[str, list[str]] = file["sites"]
        except (OSError, ValueError, KeyError) as error:
            raise Error(f"cannot use the connection file {path}, its CA or the token: {error!r}") from error
        site = site or os.environ.get("BUTTERFLY_SITE")
        if site and site not in keepers:
            raise Error(f"there is no site {site!r}: the cluster has {' and '.join(keepers)}")
        self.patience = patience
        self.any_site = not site
        self.sites = sorted(keepers, key=lambda name: (name != site, name))
        # Shuffled, so that many readers spread over a site's keepers. The user's seeded generator is left alone.
        self._random = random.SystemRandom()
        self._site_of = {url: name for name in self.sites for url in self._random.sample(keepers[name], len(keepers[name]))}
        self._shunned_until: dict[str, float] = {}
        self._apart: set[str] = set()  # the keepers that were silent or cut off when they were last asked for bytes
        self._lookouts: dict[int, Lookout] = {}
        self._routes: dict[str, Route] = {}

    def route(self, stream: str) -> Route:
        """It is empty if the connection file does not have the stream."""
        if stream not in self._routes:
            given = [self.buffers[stream], *self._standbys.get(stream, ())] if stream in self.buffers else []
            self._routes.setdefault(stream, Route(given, self.buffers.values()))
        return self._routes[stream]

    def close(self) -> None:
        self._sockets.close_idle()

    def is_revoked(self, certificate: str | None) -> bool:
        """Whether a keeper says so. Silent keepers cost a second, once."""
        if os.getpid() not in self._lookouts:
            self._lookouts[os.getpid()] = Lookout(list(self._site_of), self._sockets)
        return certificate is not None and self._lookouts[os.getpid()].is_revoked(certificate)

    def _guard_token(self, url: str, certificate: str) -> None:
        """Keeps the token from a keeper whose certificate is revoked."""
        lookout = shared_lookout(frozenset(self._site_of), self._sockets, os.getpid())
        for keeper in self._site_of:
            if url.startswith(f"{keeper}/") and lookout.is_revoked(certificate, of_keeper=keeper):
                raise Transient(f"the credential of the keeper at {keeper} was revoked, so it is sent no token")

    def ask(self, attempt: Callable[[str], T], outwait: bool = False) -> T:
        """Calls `attempt` with the address of one keeper after another, and round again, until one has the last word.

        One that may be behind never has it. With `outwait` they are asked for as long as such a one answers.
        """
        backoff = Backoff(self.patience)
        while True:
            try:
                return self.ask_each_once(attempt)
            except Behind as error:
                if outwait:
                    backoff.reset(pause=1)
                backoff.wait(BehindError(f"the answer may be short or out of date, since no keeper could confirm it ({error})"))
            except Transient as error:
                backoff.wait(UnreachableError(f"no answer: {error}"))
            except Denied as denial:
                self.await_renewal(denial, backoff)

    def await_renewal(self, denial: Denied, backoff: Backoff) -> None:
        """Returns when it is time to try the token's file again, or raises the denial."""
        if not self._bearer.may_be_renewed():
            raise denial
        backoff.wait(denial)

    def ask_each_once(self, attempt: Callable[[str], T], site: str | None = None) -> T:
        """A 404 stands only if no other keeper knows better: what one has just acknowledged, another may not have heard yet.

        Nor does one keeper's 401, or its bad certificate, speak for the others: its clock or its files may be wrong.
        """
        denied: Error | None = None
        silent: Error | None = None
        not_found: Error | None = None
        absent_behind: Error | None = None
        behind: Error | None = None  # it may know of a run that was opened at its site alone
        failure: Error = Error(f"the connection file names no keeper at {site}")
        now = time.monotonic()
        order = sorted(self._site_of, key=lambda url: self._shunned_until.get(url, 0) > now)
        for keeper in order:
            if site not in (None, self._site_of[keeper]):
                continue
            try:
                return attempt(keeper)
            except CutOff as error:  # it may be all that there is, so it is asked again after the others
                silent = silent or error
                if order.count(keeper) == 1:
                    order.append(keeper)
            except Transient as error:
                self.shun(keeper)
                silent = error
                if isinstance(error, AbsentBehind):
                    absent_behind = error
                elif isinstance(error, Behind):
                    behind = error
            except NotFoundError as error:
                not_found = not_found or error
            except Denied as error:
                denied = denied or error
            except Untrusted as error:
                self.shun(keeper)
                failure = error
        raise behind or not_found or absent_behind or denied or silent or failure

    def shun(self, keeper: str) -> None:
        self._shunned_until[keeper] = time.monotonic() + SHUN_FOR

    def request_bytes(self, method: str, keeper: str, path: str, headers: Mapping[str, str]) -> BaseHTTPResponse:
        """A keeper that is cut off may have missed a wipe. It is believed only if the other site's are no better."""
        others = {url for url, site in self._site_of.items() if site != self._site_of[keeper]}
        query = "?connected=true" if self.any_site and others - self._apart else ""
        answers: list[Mapping[str, str]] = []
        try:
            return self.request(method, f"{keeper}/v1/{path}{query}", headers=headers, heard=answers.append)
        except StatusError as error:
            if error.status != 412:
                raise
            answers.clear()
            raise CutOff(str(error)) from error
        finally:
            (self._apart.discard if answers else self._apart.add)(keeper)

    def request(
        self,
        method: str,
        url: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        wait: float = 0,
        even_behind: bool = False,
        silence: float | None = None,
        heard: Callable[[Mapping[str, str]], None] | None = None,
        redirected: bool = False,
    ) -> BaseHTTPResponse:
        """Makes one attempt, and returns a success whose body is unread. `wait` is how long the node may hold its answer back.

        `silence` is how long it may show no progress, if another could be asked. `heard` is given the headers of any answer.
        `redirected` says that a keeper gave the address.
        """
        headers = dict(headers or {})
        headers["Cache-Control"] = "no-cache"  # a keeper then confirms even a catalog
        headers["Butterfly-Accept-Doubt"] = "true"  # BEHIND_HEADER is heeded
        # urllib3 sends the body under its timeout for connecting, and a node may be slow to take one that no socket buffer holds.
        is_large = len(body or b"") > 1 << 16
        timeout = urllib3.Timeout(connect=STALL_TIMEOUT + wait if is_large else CONNECT_TIMEOUT, read=STALL_TIMEOUT + wait)
        if silence:
            timeout = urllib3.Timeout(connect=silence, read=silence)
        while True:
            sent = headers if redirected else headers | self._bearer.header()  # a store's address carries its own authority
            with _network(url), checking(partial(self._guard_token, url)):
                answer = self._sockets.pool().urlopen(
                    method, url, body=body, headers=sent, timeout=timeout, retries=False, redirect=False, preload_content=False
                )
                if heard:
                    heard(answer.headers)
                if BEHIND_HEADER in answer.headers and answer.status < 500 and not even_behind:
                    answer.close()
                    raise (AbsentBehind if answer.status == 404 else Behind)(answer.headers[BEHIND_HEADER])
                if answer.status < 300:
                    self._bearer.note_accepted()
                    return answer
                text = answer.read()
            if answer.status == 307 and not redirected and method != "PUT":  # a frame must be acknowledged by its buffer
                url, redirected = answer.headers["Location"], True
            elif answer.status == 429 and not silence:
                # The node is answering, so this costs no patience. Those who share a token must not all come back at once.
                time.sleep(float(answer.headers.get("Retry-After", 1)) * self._random.uniform(1, 1.5))
            elif answer.status == 409 and VERSION_HEADER in answer.headers:
                refusal = Overtaken(answer.status, _detail(text))
                refusal.version = answer.headers[VERSION_HEADER]
                raise refusal
            elif answer.status == 401 and not redirected:
                raise Denied(answer.status, _detail(text))
            elif answer.status == 503 and "Retry-After" in answer.headers:  # no refusal: the node cannot check the token now
                raise Transient(str(StatusError(answer.status, _detail(text))))
            else:
                error = (NotFoundError if answer.status == 404 else StatusError)(answer.status, _detail(text))
                # A store that no longer has what a keeper redirected to is no last word: the keeper will name another.
                if answer.status >= 500 or (redirected and answer.status != 416):
                    raise Transient(str(error)) from error
                raise error


def _detail(text: bytes) -> str:
    """Reads a problem document, or what a proxy sent in its place."""
    try:
        return str(json.loads(text)["detail"])
    except (ValueError, KeyError, TypeError):
        return text[:500].decode(errors="replace").strip()


@contextmanager
def _network(url: str) -> Iterator[None]:
    """Turns a failure of the network into a Transient. It names only the host, since a store's address is a credential."""
    try:
        yield
    except urllib3.exceptions.HTTPError as error:
        message = f"{urllib3.util.parse_url(url).netloc or 'the answer broke off'}: {error}"
        if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args):
            raise Untrusted(message) from None
        if any(isinstance(cause, TimeoutError) for cause in (error.__cause__, *error.args)):
            raise Stalled(message) from None
        raise Transient(message) from None


def chunks(answer: BaseHTTPResponse) -> Iterator[bytes]:
    """Yields a body as it comes. One that breaks off raises Transient, and never just ends."""
    try:
        with _network(""):
            yield from answer.stream(1 << 20)
    finally:
        answer.close()  # a socket whose answer was read to its end is already back in the pool


def lines(answer: BaseHTTPResponse) -> Iterator[bytes]:
    """Yields the lines of a listing, with the blank ones that keep a quiet one alive."""
    rest = b""
    for chunk in chunks(answer):
        *whole, rest = (rest + chunk).split(b"\n")
        yield from whole
    if rest:
        raise Transient("the listing ended in the middle of a line")
