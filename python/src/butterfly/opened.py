"""Files that are open for reading by ranges."""

import inspect
import traceback
import weakref
from collections import deque

from .client import Client

# Opening a file fetches this much of it, which for a small one is all. Over a wide area that takes about as long as one more request.
READ_AT_OPENING = 1 << 20


class _Beginning:
    def __init__(self, data: bytes) -> None:
        self.data = data


# Only the files that were opened last keep their first bytes, since a program may hold thousands open.
_beginnings: deque[_Beginning] = deque(maxlen=64)


class Opened:
    """A file as it was when it was opened. Every range comes from those same bytes, or is an error."""

    def __init__(self, client: Client, path: str) -> None:
        self._client, self.path = client, path
        self.size, self.checksum, data = client._read_with_verdict(path, lambda: client._read_beginning(path, READ_AT_OPENING))
        _beginnings.append(beginning := _Beginning(data))
        self._beginning = weakref.ref(beginning)

    def read(self, start: int | None, end: int | None) -> bytes:
        start, stop, _ = slice(start, end).indices(self.size)
        if (beginning := self._beginning()) and stop <= len(beginning.data):
            return beginning.data[start:stop]
        return read_range(self._client, self.path, self.size, self.checksum, start, stop)


def read_range(client: Client, path: str, size: int, checksum: str, start: int | None, end: int | None) -> bytes:
    """Takes the ends of a slice. A range that is the whole file is checked against its checksum."""
    start, stop, _ = slice(start, end).indices(size)
    if (start, stop) == (0, size):
        return client._read(path, checksum)
    return client.read_range(path, start, stop, checksum)


def is_made_by_uproot() -> bool:
    """Whether the filesystem that is being made is uproot's, which makes one for each file, and asks it for ranges by path.

    uproot never calls `open`, and gives no argument by which to tell.
    """
    plumbing = (__name__, f"{__package__}.filesystem", "fsspec.core", "fsspec.registry", "fsspec.spec")
    callers = (caller.f_globals.get("__name__") for caller, _ in traceback.walk_stack(inspect.currentframe()))
    return next((name for name in callers if name not in plumbing), None) == "uproot.source.fsspec"
