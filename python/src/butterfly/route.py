"""Knows which buffers take a stream, and in what order to try them. The rules are those of client/route.go."""

import itertools
import os
import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from .pace import COPIED_SOON, STANDBY_HANDICAP, Pace

BUFFERS_HEADER = "Butterfly-Buffers"
BUFFER_HEADER = "Butterfly-Buffer"
# For this many seconds a buffer that has failed is tried last. Then one frame tries it in its turn.
COME_BACK_AFTER = 5


class Plan(NamedTuple):
    """Where one frame is to be offered."""

    own: str
    order: list[str]  # see Route._ranked
    has_choice: bool  # the stream has a standby, or may have one of which no buffer has told yet


class Route:
    """It has no lock, which a fork could inherit while it is held. A race only makes one more frame try a buffer that has failed."""

    def __init__(self, given: list[str], all_buffers: Iterable[str]) -> None:
        self.buffers = self._given = given  # the stream's own first
        self._others = sorted(set(all_buffers) - set(given))  # they can say where the stream has gone
        self._next_other = itertools.cycle(self._others)
        self._heard = ""
        self._failed: dict[str, float] = {}
        self._paces: dict[tuple[int, str], Pace] = {}

    def pace(self, buffer: str) -> Pace:
        key = os.getpid(), buffer  # a forked child would never see its parent's frames end
        return self._paces.get(key) or self._paces.setdefault(key, Pace())

    def plan(self, size: int, queued: float = 0) -> Plan:
        buffers, shunned, now = self.buffers, {}, time.monotonic()
        for buffer, at in self._failed.copy().items():
            if now - at < COME_BACK_AFTER:
                shunned[buffer] = at
            else:
                self._failed[buffer] = now  # for other frames, until this one has got through
        order = self._ranked(buffers, shunned, size, queued)
        return Plan(buffers[0], order, len(buffers) > 1 or (not self._heard and bool(self._others)))

    def first(self, size: int, queued: float) -> str | None:
        """The buffer with which a plan would begin, or None if it is time for a frame to try one that has failed."""
        failed, now = self._failed.copy(), time.monotonic()
        if any(now - at >= COME_BACK_AFTER for at in failed.values()):
            return None
        return self._ranked(self.buffers, failed, size, queued)[0]

    def _ranked(self, buffers: list[str], shunned: Mapping[str, float], size: int, queued: float) -> list[str]:
        """Those that keep up in the map's order, then the late ones by how soon they would finish a frame, and last those that failed.

        For a frame that is already late from its wait in the sender's queue, those with the fewest uploads come first.
        """

        def rank(buffer: str) -> tuple[float, ...]:
            pace, handicap = self.pace(buffer), 1 if buffer == buffers[0] else STANDBY_HANDICAP
            intake = (len(pace.uploads), handicap * pace.per_byte) if queued >= COPIED_SOON else ()
            return shunned.get(buffer, 0), handicap * pace.expect(size), *intake

        return sorted(buffers, key=rank)

    def quicker(self, than: str) -> str | None:
        """Names a buffer to which a frame that is late at another should be offered too."""
        return next((each for each in self.buffers if each != than and each not in self._failed and self.pace(each).is_quick()), None)

    def slow_uploads(self) -> int:
        """Counts the uploads at late buffers to which new frames no longer go."""
        passed_over = map(self.pace, self._ranked(self.buffers, self._failed, 0, 0)[1:])
        return sum(len(pace.uploads) for pace in passed_over if pace.expect(0))

    def shun(self, buffer: str) -> None:
        self._failed[buffer] = time.monotonic()

    def trust(self, buffer: str) -> None:
        self._failed.pop(buffer, None)

    def learn(self, source: str, headers: Mapping[str, str]) -> None:
        """Takes the stream's buffers from an answer.

        The connection file's stay as a last resort, and the one that answered keeps its address: the map's may be out of reach.
        """
        named = headers.get(BUFFERS_HEADER, "")
        if named and named != self._heard:
            buffers = [source if each == headers.get(BUFFER_HEADER) else each for each in named.split() if each.startswith("https://")]
            self._heard, self.buffers = named, list(dict.fromkeys(buffers + self._given))

    def any_other(self) -> str | None:
        """Picks a buffer to ask when none of the stream's answers."""
        return next(self._next_other, None)
