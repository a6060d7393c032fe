"""Keeps frames until two machines have them. The rules are those of client/sender.go."""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from .connection import Transient
from .delivery import Delivery, Receipt, is_final, is_refusal
from .errors import Error

# How many frames are kept at most, and so how many a buffer is asked about at once.
MAX_KEPT = 4096
# In seconds: how long a second copy may take before it is overdue, and nobody waits for it. A buffer has as long to say what it has.
COPIED_SOON = 2
# The buffers are asked after each pause: the long one while a copy is overdue.
SHORT_PAUSE, LONG_PAUSE = 0.025, 0.5
# So many kept frames add a short pause, since a long question is costly.
FRAMES_PER_PAUSE = 16


@dataclass(eq=False)
class _Frame:
    delivery: Delivery
    buffer: str
    taken: float = field(default_factory=time.monotonic)
    checked: float = field(default_factory=time.monotonic)
    stranded: bool = False  # its buffer is silent or has lost it
    done: bool = False

    @property
    def is_overdue(self) -> bool:
        return not self.stranded and self.checked - self.taken >= COPIED_SOON


class Kept:
    """Has the frames that are durable in one buffer alone, and sends them again if that dies or is wiped.

    It shares the Sender's lock, which the caller holds for all but `sweep`.
    """

    def __init__(self, changed: threading.Condition, patience: float, on_loss: Callable[[Delivery, Error], None]) -> None:
        self._changed, self._patience, self._on_loss = changed, patience, on_loss
        self._frames: deque[_Frame] = deque()  # oldest first
        self._bytes = 0

    def __len__(self) -> int:
        return len(self._frames)

    def add(self, delivery: Delivery, buffer: str) -> None:
        if len(self._frames) >= MAX_KEPT:
            self._forget_one()
        self._frames.append(_Frame(delivery, buffer))
        self._bytes += len(delivery.data)

    def shrink_to(self, size: int) -> None:
        while self._frames and self._bytes > size:
            self._forget_one()

    def _forget_one(self) -> None:
        oldest = next((frame for frame in self._frames if not frame.stranded), self._frames[0])
        self._frames.remove(oldest)
        self._bytes -= len(oldest.delivery.data)

    def is_settled(self, since: float) -> bool:
        """Whether every frame's copy is overdue, and its buffer has been asked about it since the given time."""
        return all(frame.is_overdue and frame.checked >= since for frame in self._frames)

    def sweep(self) -> float:
        """Asks about every frame, forgets those that are copied, and gives the pause before the next sweep."""
        batches = defaultdict(list)
        with self._changed:
            for frame in self._frames:
                batches[frame.buffer, frame.delivery.run].append(frame)
        for batch in batches.values():
            self._check(batch)
        with self._changed:
            self._frames = deque(frame for frame in self._frames if not frame.done)
            self._bytes = sum(len(frame.delivery.data) for frame in self._frames)
            self._changed.notify_all()
            if any(frame.stranded or frame.is_overdue for frame in self._frames):
                return LONG_PAUSE
            return min(SHORT_PAUSE * (1 + len(self._frames) // FRAMES_PER_PAUSE), LONG_PAUSE)

    def _check(self, batch: list[_Frame]) -> None:
        """Asks one buffer about its frames, and sends those again for which it does not vouch."""
        asked, is_silent = time.monotonic(), False
        try:
            states = batch[0].delivery.ask_copies(batch[0].buffer, [frame.delivery for frame in batch], COPIED_SOON)
        except Error as error:
            states, is_silent = ["here"] * len(batch), isinstance(error, Transient)
        with self._changed:
            for frame, state in zip(batch, states, strict=True):
                frame.done, frame.stranded = state == "copied", is_silent or state == "absent"
                if state != "absent":
                    frame.checked = asked
        self._rescue([frame for frame in batch if frame.stranded], is_silent)

    def _rescue(self, stranded: list[_Frame], is_silent: bool) -> None:
        """Sends frames again, until one finds no taker. The rest then wait for the next sweep."""
        verdict: Receipt | Error | None = None
        for frame in stranded:
            if not isinstance(verdict, Error) or is_final(verdict) or is_refusal(verdict):  # those were about one frame
                try:
                    verdict = frame.delivery.send_again(frame.buffer if is_silent else None)
                except Error as error:
                    verdict = error
            if isinstance(verdict, Receipt):
                with self._changed:
                    frame.buffer, frame.done, frame.stranded = verdict.buffer, verdict.copied, False
                    frame.taken = frame.checked = time.monotonic()
            elif is_silent:
                frame.stranded = False  # for all that is known, it is still on that buffer's disk
            elif is_final(verdict) or time.monotonic() - frame.checked > self._patience:
                self._on_loss(frame.delivery, Error(f"{frame.buffer} has lost it, and no buffer took it again: {verdict}"))
                frame.done = True
