"""Asks the keepers whether a buffer's certificate is revoked. The rule is that of client/lookout.go."""

import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import urlencode

import urllib3

from .bearer import Bearer

# In seconds: how long the keepers' word stands, how long a frame waits for the first of them, and how long each has to answer.
VERDICT_LIFE = 5
VERDICT_WAIT = 1
ANSWER_WAIT = 3
REVOKED_HEADER = "Butterfly-Revoked"  # even a refusal of the token has it


@dataclass
class _Round:
    """One question to every keeper."""

    asked: float = field(default_factory=time.monotonic)
    known: threading.Event = field(default_factory=threading.Event)  # set when nobody should wait any longer
    answers: list[bool | None] = field(default_factory=list)  # None is a failure


class Lookout:
    """Remembers what the keepers have said of the buffers' certificates."""

    def __init__(self, keepers: list[str], bearer: Bearer, pool: Callable[[], urllib3.PoolManager]) -> None:
        self._keepers, self._bearer, self._pool = keepers, bearer, pool
        self._lock = threading.RLock()
        self._rounds: dict[str, _Round] = {}
        self._revoked: set[str] = set()

    def is_revoked(self, certificate: str) -> bool:
        with self._lock:
            last = current = self._rounds.get(certificate)
            if current is None or time.monotonic() - current.asked >= VERDICT_LIFE:
                current = self._rounds[certificate] = _Round()
                if last and all(answer is None for answer in last.answers):
                    current.known.set()  # keepers that were silent are not waited for
                for keeper in self._keepers:
                    try:
                        threading.Thread(target=self._ask, args=(keeper, certificate, current), daemon=True).start()
                    except RuntimeError:  # Python 3.12 starts no thread while it exits, which is when a sender may flush
                        self._ask(keeper, certificate, current)
        current.known.wait(max(0, current.asked + VERDICT_WAIT - time.monotonic()))
        return certificate in self._revoked

    def _ask(self, keeper: str, certificate: str, current: _Round) -> None:
        """Any one keeper is believed that a certificate is revoked, and only all together that it no longer is."""
        try:
            url = f"{keeper}/v1/revoked?{urlencode({'certificate': certificate})}"
            answer = self._pool().urlopen("GET", url, headers=self._bearer.header(), timeout=ANSWER_WAIT, retries=False, redirect=False)
            revoked = REVOKED_HEADER in answer.headers or (json.loads(answer.data) is True if answer.status == 200 else None)
        except (urllib3.exceptions.HTTPError, ValueError):
            revoked = None
        with self._lock:
            current.answers.append(revoked)
            if revoked:
                self._revoked.add(certificate)
            elif current.answers.count(False) == len(self._keepers):
                self._revoked.discard(certificate)
            if revoked is not None or len(current.answers) == len(self._keepers):
                current.known.set()
