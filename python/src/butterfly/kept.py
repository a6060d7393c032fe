"""Keeps frames until two machines have them. The rules are those of client/kept.go."""

import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from .connection import CONNECT_TIMEOUT, STALL_TIMEOUT, Connection
from .delivery import Delivery, Receipt, ask_copies, decode_attributes, is_final, is_refusal
from .errors import Error, Unsent
from .pace import COPIED_SOON, Trip

# How many frames a buffer is asked about at once, and how many are kept while no site takes any.
MAX_KEPT = 4096
# In seconds. The buffers are asked after each pause: the long one in an outage, or while a frame is stranded.
SHORT_PAUSE, LONG_PAUSE = 0.025, 0.5
# So many kept frames add a short pause, since a long question is costly.
FRAMES_PER_PAUSE = 16


@dataclass(eq=False, slots=True)
class _Frame:
    run: int
    number: int
    checksum: str
    delivery: Delivery | None  # has the bytes, until they are let go
    trip: Trip
    holder: "_Holder" = field(init=False)
    added: float = field(default_factory=time.monotonic)
    taken: float = 0
    vouched: float = -math.inf  # when its buffer last said that it has it, and no site is taking it
    stranded: float | None = None  # since when its buffer has been silent or without it
    expendable: bool = False  # its bytes may be forgotten
    done: bool = False


@dataclass(eq=False)
class _Holder:
    """What is known of a buffer that has acknowledged frames."""

    url: str
    forgotten: list[_Frame] = field(default_factory=list)
    moved: float = -math.inf  # when the sites were last known to take frames from it
    silent: float | None = None  # since when it has not said what it has
    cut_off: bool = False  # no site takes its frames
    owed: bool = False  # the sites have yet to take its frames of an outage
    backlog: int = 0  # how many frames it had alone when either was last so

    @property
    def is_behind(self) -> bool:
        """Whether there is an outage, or the sites are still taking its frames, or gain on the forgotten ones."""
        return self.cut_off or self.owed or 0 < len(self.forgotten) < self.backlog

    def hear(self, asked: float, frames: list[_Frame], states: list[str], taking: bool) -> None:
        """Judges by the buffer's answer whether the sites are out."""
        if taking:
            self.moved = asked
        if len(states) < len(frames):
            self.silent, self.cut_off = self.silent or asked, False
            return
        waited = any(state == "here" and asked - frame.taken >= COPIED_SOON for frame, state in zip(frames, states, strict=True))
        self.silent, self.cut_off = None, waited and asked - self.moved >= COPIED_SOON
        if self.cut_off or self.owed:
            self.backlog = len(self.forgotten) + sum(1 for frame in frames if frame.delivery)
        elif len(self.forgotten) >= self.backlog:
            self.backlog = 0


def _silence_after(failing: float | None, least: float) -> float:
    """How long a buffer may show no progress. It grows while it fails, so that a slow one is heard."""
    return max(min(time.monotonic() - failing, STALL_TIMEOUT), least) if failing else least


class Kept:
    """Has the frames that are durable in one buffer alone, and sends them again if that dies or is wiped.

    It shares the Sender's lock, which the caller holds for all but `sweep` and `abandon`.
    `is_heard` says that `on_loss` reaches the user at once. Otherwise nothing is gained by giving a frame up before a flush.
    """

    def __init__(
        self, changed: threading.Condition, connection: Connection, stream: str, on_loss: Callable[[Unsent], None], is_heard: bool
    ) -> None:
        self._changed, self._connection, self._stream, self._on_loss, self._is_heard = changed, connection, stream, on_loss, is_heard
        self._frames: deque[_Frame] = deque()  # oldest first
        self._holders: dict[str, _Holder] = {}
        self._rescued = -math.inf  # when a frame was last sent again with success
        self.bytes = 0
        self.flushes = 0  # that are waiting
        self.reporting = 0  # calls of on_loss that have not returned
        self.lost_forgotten: list[tuple[int, int]] = []  # for the next flush

    def add(self, delivery: Delivery, receipt: Receipt) -> None:
        frame = _Frame(delivery.run, delivery.frame, delivery.checksum, delivery, receipt.trip)
        self._entrust(frame, receipt.buffer)
        self._frames.append(frame)
        self.bytes += len(delivery.data)
        while len(self._frames) > MAX_KEPT and frame.expendable and self._forget_one():
            pass

    def shrink_to(self, size: int) -> bool:
        """Forgets expendable frames as far as that is needed, and says whether the rest fit."""
        while self.bytes > size and self._forget_one():
            pass
        return self.bytes <= size

    def give_up_lost(self, size: int) -> bool:
        """Is `shrink_to` for a readout that cannot wait. It hands back frames that their buffers have lost, if that is enough."""
        lost = [frame for frame in self._frames if self._is_heard and frame.stranded and not frame.holder.silent]
        if self.bytes - sum(len(frame.delivery.data) for frame in lost if frame.delivery) > size:
            return False
        while self.bytes > size:
            if unsent := self._take_out(lost.pop(), Error("a new frame needed its memory")):
                threading.Thread(target=self._report, args=(unsent,), daemon=True).start()
        return True

    def _forget_one(self) -> bool:
        if oldest := next((frame for frame in self._frames if frame.expendable and not frame.done), None):
            oldest.holder.forgotten.append(oldest)
            self._frames.remove(oldest)
            self._drop_bytes(oldest)
            oldest.trip.end()
        return oldest is not None

    def _entrust(self, frame: _Frame, buffer: str) -> None:
        frame.holder = self._holders.get(buffer) or self._holders.setdefault(buffer, _Holder(buffer))
        frame.taken, frame.stranded, frame.expendable = time.monotonic(), None, frame.holder.is_behind

    def _drop_bytes(self, frame: _Frame) -> None:
        if frame.delivery:
            self.bytes, frame.delivery = self.bytes - len(frame.delivery.data), None

    def _release(self, frame: _Frame) -> None:
        self._drop_bytes(frame)
        frame.trip.end()
        frame.done = True

    def is_settled(self, since: float) -> bool:
        """Whether a buffer has vouched, since the given time, for every earlier frame that is not done with."""
        frames = itertools.chain(self._frames, *(holder.forgotten for holder in self._holders.values()))
        return all(frame.done or frame.vouched >= since or frame.added > since for frame in frames)

    def has_questions(self) -> bool:
        return bool(self._frames or self._forgotten_to_ask_about())

    def _forgotten_to_ask_about(self) -> dict[_Holder, list[_Frame]]:
        """Only a flush has time for them all, or for those of a silent buffer."""
        holders = (holder for holder in self._holders.values() if holder.forgotten and (self.flushes or not holder.silent))
        return {holder: holder.forgotten[: None if self.flushes else MAX_KEPT] for holder in holders}

    def sweep(self) -> float:
        """Asks about the frames, strikes off those that are done with, and gives the pause before the next sweep."""
        with self._changed:
            batches = self._forgotten_to_ask_about()
            for frame in self._frames:
                batches.setdefault(frame.holder, []).append(frame)
        # Until a buffer has been asked, the frames that it has passed on look like a growing queue.
        # So those that have held a frame longest are asked first, and second offers follow the last answer.
        holders = sorted(batches, key=lambda holder: batches[holder][0].taken)
        late = {holder: self._check(holder, batches[holder]) for holder in holders}
        for holder, frames in late.items():
            self._hasten(frames, holder.url)
        with self._changed:
            self._frames = deque(frame for frame in self._frames if not frame.done)
            for holder in batches:
                holder.forgotten = [frame for frame in holder.forgotten if not frame.done]
            self._changed.notify_all()
            if any(frame.stranded or frame.holder.cut_off for frame in self._frames):
                return LONG_PAUSE
            count = len(self._frames) + sum(len(holder.forgotten) for holder in batches)
            return min(SHORT_PAUSE * (1 + count // FRAMES_PER_PAUSE), LONG_PAUSE)

    def abandon(self, why: Error) -> None:
        """Hands back the frames that were being sent again."""
        with self._changed:
            stranded = [frame for frame in self._frames if frame.stranded]
        for frame in stranded:
            self._hand_back(frame, why)

    def stop_timing(self) -> None:
        """Is for when nobody will ask about the frames any more."""
        for frame in self._frames:
            frame.trip.end()

    def _ask(self, holder: _Holder, frames: list[_Frame]) -> tuple[list[str], str, bool]:
        """The states of the frames, or of as many as the buffer has answered for, its word on the sites, and `owed`."""
        states: list[str] = []
        sites, owed, silence = "", False, _silence_after(holder.silent, COPIED_SOON)
        with suppress(Error):
            for run, of_run in itertools.groupby(frames, lambda frame: frame.run):
                asked = [(frame.number, frame.checksum) for frame in of_run]
                for i in range(0, len(asked), MAX_KEPT):
                    more, said = ask_copies(self._connection, holder.url, run, self._stream, asked[i : i + MAX_KEPT], silence)
                    states += more
                    word = said.get("Butterfly-Sites") or said.get("Butterfly-Stores", "")
                    sites = "taking" if sites == "taking" or "copied" in more else word
                    owed = said.get("Butterfly-Backlog") == "outage"
        return states, sites, owed

    def _check(self, holder: _Holder, frames: list[_Frame]) -> list[_Frame]:
        """Asks one buffer about its frames, sends those again for which it does not vouch, and gives the late ones."""
        asked = time.monotonic()
        states, sites, owed = self._ask(holder, frames)
        late = []
        with self._changed:
            holder.owed = owed and len(states) == len(frames)
            holder.hear(asked, frames, states, sites == "taking")
            for frame, state in itertools.zip_longest(frames, states):
                frame.vouched = -math.inf
                if state == "copied":
                    self._release(frame)
                elif state == "here":
                    frame.stranded, frame.expendable = None, frame.expendable or holder.is_behind
                    if holder.cut_off and asked - frame.taken >= COPIED_SOON:
                        frame.vouched = asked
                    if not sites:  # an outage is no fault of the buffer's
                        frame.trip.end()
                    elif frame.trip.see(asked):
                        late.append(frame)
                else:
                    frame.trip.end()
                    frame.stranded, frame.expendable = frame.stranded or time.monotonic(), False
        self._rescue([frame for frame in frames if frame.stranded and not frame.done], holder.url if holder.silent else None)
        return late

    def _hasten(self, late: list[_Frame], slow: str) -> None:
        """Offers frames that are late at one buffer to a quicker one too, each once. If that fails, they stay as they are."""
        for frame in late:
            if (delivery := frame.delivery) is None or delivery.hastened:
                continue
            if not (buffer := self._connection.route(self._stream).quicker(slow)):
                return
            if receipt := delivery.hasten(buffer):
                with self._changed:
                    if frame.delivery:  # or it was forgotten meanwhile, and is listed under its first buffer
                        self._move(frame, receipt)

    def _rescue(self, stranded: list[_Frame], silent: str | None) -> None:
        """Sends frames again, until one finds no taker. The rest then wait for the next sweep."""
        failure: Error | None = None
        for frame in stranded:
            if (delivery := frame.delivery) is None:
                if not silent or self._is_hopeless(frame):
                    self._hand_back(frame, failure)
                continue
            if failure is None or is_final(failure) or is_refusal(failure):  # those were about one frame
                try:
                    self._note_rescue(frame, delivery.send_again(silent, _silence_after(frame.stranded, CONNECT_TIMEOUT)))
                    failure = None
                except Error as error:
                    failure = error
            if failure and (is_final(failure) or self._is_hopeless(frame)):
                self._hand_back(frame, failure)

    def _note_rescue(self, frame: _Frame, receipt: Receipt) -> None:
        with self._changed:
            self._rescued = time.monotonic()
            self._move(frame, receipt)

    def _move(self, frame: _Frame, receipt: Receipt) -> None:
        frame.trip.end()
        frame.trip, frame.vouched = receipt.trip, -math.inf
        self._entrust(frame, receipt.buffer)
        if receipt.copied or frame.done:
            self._release(frame)

    def _is_hopeless(self, frame: _Frame) -> bool:
        is_awaited = self.flushes > 0 or (self._is_heard and not frame.holder.silent)
        return is_awaited and time.monotonic() - max(frame.stranded or 0, self._rescued) >= self._connection.patience

    def _hand_back(self, frame: _Frame, why: Error | None) -> None:
        with self._changed:
            unsent = self._take_out(frame, why)
        if unsent:
            self._report(unsent)

    def _take_out(self, frame: _Frame, why: Error | None) -> Unsent | None:
        """Gives what must now be reported."""
        if (delivery := frame.delivery) is None and not frame.done:
            self.lost_forgotten.append((frame.run, frame.number))
        self._release(frame)
        if delivery is None:
            return None
        self.reporting += 1
        fate = "does not say that it still has it" if frame.holder.silent else "has lost it"
        error = Error(f"{frame.holder.url} {fate}, and no buffer took it again: {why}")
        return Unsent(frame.run, frame.number, delivery.data, error, decode_attributes(delivery.attributes))

    def _report(self, unsent: Unsent) -> None:
        self._on_loss(unsent)
        with self._changed:
            self.reporting -= 1
            self._changed.notify_all()
