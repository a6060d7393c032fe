"""Measures how fast a buffer brings frames to a second machine. The rule is that of internal/flow/pacing."""

import time
from collections import OrderedDict

# In seconds: how long a frame may take to reach a second machine before it is late, and how long the sites may take
# nothing before that is an outage. A buffer has at least as long to say what it has.
COPIED_SOON = 2
# How many times sooner a standby must be expected to finish a frame than the stream's own buffer.
STANDBY_HANDICAP = 2
# How long an idle buffer is judged by a late frame, in multiples of that frame's time. Then one frame measures it again.
RETRIAL_AFTER = 5


class Trip:
    """One frame's way through one buffer to a second machine. Whoever begins it must end it."""

    def __init__(self, pace: "Pace", size: int) -> None:
        self._pace, self._size, self._began = pace, size, time.monotonic()
        self.seen: float | None = None  # when the frame was last known to be in the buffer alone; None during the upload
        self.offset, self.load = pace.offered, pace.load_with(size)
        pace.offered += size + 1
        pace.open[self] = None
        pace.uploads.add(self)

    @property
    def took(self) -> float:
        return (self.seen or time.monotonic()) - self._began

    def see(self, at: float) -> bool:
        """Notes that the frame was in its buffer alone at some time, and says whether it is late."""
        if self not in self._pace.open:
            return False
        if self.seen is None:  # it has just been acknowledged
            self._pace.uploads.discard(self)
            self._pace.per_byte = (at - self._began) / (self._size + 1)
        self.seen = max(self.seen or at, at)
        return self.took >= COPIED_SOON

    def end(self) -> None:
        """Stops timing the frame, and may be repeated. An upload that failed measures nothing."""
        pace = self._pace
        pace.open.pop(self, None)
        pace.uploads.discard(self)
        if self.seen and (pace.last is None or self.offset > pace.last.offset):
            pace.last = self


class Pace:
    """What has been measured of one buffer. Like a Route it has no lock, and a race only blurs one estimate."""

    def __init__(self) -> None:
        self.open: OrderedDict[Trip, None] = OrderedDict()  # oldest first
        self.offered = 0  # bytes, in all
        self.last: Trip | None = None  # the newest that has been completed
        self.uploads: set[Trip] = set()  # the open ones that have not been acknowledged
        self.per_byte = 0.0  # the seconds that each byte of its last upload took

    def _oldest(self) -> Trip | None:
        while True:
            try:
                return next(iter(self.open), None)
            except RuntimeError:  # another thread has changed it between those two calls
                continue

    def load_with(self, size: int) -> int:
        """The bytes that the buffer must move to finish a new frame. An empty frame counts as one byte."""
        oldest = self._oldest()
        return (max(self.offered - oldest.offset, 0) if oldest else 0) + size + 1

    def is_quick(self) -> bool:
        """Whether its last frame was on time, however long ago, and its queue has not grown since. If it has finished none, it is idle."""
        if not (last := self.last):
            return not self.open
        return last.took < COPIED_SOON and not self.expect(0) and self.load_with(0) <= last.load

    def expect(self, size: int) -> float:
        """The seconds that a new frame would take at the speed of the buffer's late frames, or 0 if it has none."""
        oldest, last = self._oldest(), self.last
        if not oldest and last and last.seen and time.monotonic() - last.seen >= RETRIAL_AFTER * last.took:
            return 0
        late = [trip for trip in (oldest, last) if trip and trip.took >= COPIED_SOON]
        return max((trip.took * self.load_with(size) / trip.load for trip in late), default=0)
