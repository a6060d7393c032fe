"""Asks the keepers whether a certificate is revoked. The rule is that of client/lookout.go."""

import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cache
from urllib.parse import urlencode

import urllib3

from .revocation import proves_revoked
from .sockets import Sockets

# In seconds: how long the keepers' word stands, how long a request waits for the first of them, and how long each has to answer.
VERDICT_LIFE = 5
VERDICT_WAIT = 1
ANSWER_WAIT = 3
# Keepers answer in these even a request that has no token.
REVOKED_HEADER = "Butterfly-Revoked"
REVOCATION_HEADER = "Butterfly-Revocation"  # the revoked serial and the admin's signature, or else "none"


@dataclass
class _Round:
    """One question to every keeper but the one that it is about."""

    keepers: list[str]
    asked: float = field(default_factory=time.monotonic)
    known: threading.Event = field(default_factory=threading.Event)  # set when nobody should wait any longer
    answers: list[bool | None] = field(default_factory=list)  # None is a failure


class Lookout:
    """Remembers what the keepers have said of certificates. It sends them no token."""

    def __init__(self, keepers: list[str], sockets: Sockets) -> None:
        self._keepers, self._sockets = keepers, sockets
        self._lock = threading.RLock()
        self._rounds: dict[tuple[str, str | None], _Round] = {}
        self._revoked: set[tuple[str, str | None]] = set()

    def is_revoked(self, certificate: str, of_keeper: str | None = None) -> bool:
        """A keeper's certificate is revoked only if another keeper proves it. For a buffer's, a keeper's word is enough."""
        suspect = certificate, of_keeper
        with self._lock:
            last = current = self._rounds.get(suspect)
            if current is None or time.monotonic() - current.asked >= VERDICT_LIFE:
                current = self._rounds[suspect] = _Round([keeper for keeper in self._keepers if keeper != of_keeper])
                if not current.keepers or (last and all(answer is None for answer in last.answers)):
                    current.known.set()  # keepers that were silent are not waited for
                for keeper in current.keepers:
                    try:
                        threading.Thread(target=self._ask, args=(keeper, suspect, current), daemon=True).start()
                    except RuntimeError:  # Python 3.12 starts no thread while it exits, which is when a sender may flush
                        self._ask(keeper, suspect, current)
        current.known.wait(max(0, current.asked + VERDICT_WAIT - time.monotonic()))
        with self._lock:
            return suspect in self._revoked

    def _ask(self, keeper: str, suspect: tuple[str, str | None], current: _Round) -> None:
        """Any one keeper is believed that a certificate is revoked, and only all together that it no longer is."""
        try:
            node, path = self._sockets.pool().connection_from_url(keeper), f"/v1/revoked?{urlencode({'certificate': suspect[0]})}"
            said: Mapping[str, str] = node.urlopen("GET", path, timeout=ANSWER_WAIT, retries=False, redirect=False).headers
        except urllib3.exceptions.HTTPError:
            said = {}
        with self._lock:  # so that a request waits for a proof that is being checked
            revoked = self._judge(said, *suspect)
            current.answers.append(revoked)
            if revoked:
                self._revoked.add(suspect)
            elif current.answers.count(False) == len(current.keepers):
                self._revoked.discard(suspect)
            if revoked is not None or len(current.answers) == len(current.keepers):
                current.known.set()

    def _judge(self, said: Mapping[str, str], certificate: str, of_keeper: str | None) -> bool | None:
        """None is an answer that settles nothing."""
        revocation = said.get(REVOCATION_HEADER, "")
        if REVOKED_HEADER in said and (of_keeper is None or proves_revoked(revocation, certificate, self._sockets.authority)):
            return True
        return False if revocation == "none" else None


@cache
def shared_lookout(keepers: frozenset[str], sockets: Sockets, _process: int) -> Lookout:
    """fsspec makes a client for each file, and each would otherwise wait for a silent keeper."""
    return Lookout(list(keepers), sockets)
