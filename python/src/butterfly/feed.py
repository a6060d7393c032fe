"""The live feed. A keeper decides which slice comes next, so a client only asks and reads."""

import io
from contextlib import suppress

import msgspec
import xxhash
from msgspec import Struct

from .connection import Connection, chunks
from .errors import Error


class Slice(Struct, frozen=True):
    """A time slice: the frames that have one number, by stream.

    `missing` says of each other stream that owes this frame why it is not there: "lost", "archived" or "unknown".
    `skipped` counts the slices that were left out just before this one, because the reader was too slow, or they had no frame.
    """

    run: int
    frame: int
    frames: dict[str, bytes]
    missing: dict[str, str]
    skipped: int


class SliceNotice(Struct, frozen=True):
    run: int
    frame: int
    streams: list[str]
    missing: dict[str, str]
    skipped: int


class FeedStep(Struct, frozen=True):
    cursor: str
    slice: SliceNotice | None = None
    ended: bool = False
    sources: list[str] = []


class SlicedFrame(Struct, frozen=True):
    stream: str
    size: int
    checksum: str


def read_source(connection: Connection, source: str) -> dict[str, bytes]:
    """The frames of one store's answer whose checksums hold. If that fails, a keeper names another store for those that are left."""
    frames: dict[str, bytes] = {}
    line, head, data = b"", None, io.BytesIO()
    with suppress(Error, msgspec.DecodeError):
        for chunk in chunks(connection.request("GET", source, redirected=True)):
            rest = io.BytesIO(chunk)
            while rest.tell() < len(chunk):
                if head is None and (line := line + rest.readline()).endswith(b"\n"):
                    head = msgspec.json.decode(line, type=SlicedFrame)
                if head is None:
                    continue
                data.write(rest.read(head.size - data.tell()))
                if data.tell() == head.size:
                    if xxhash.xxh3_128_hexdigest(whole := data.getvalue()) == head.checksum:
                        frames[head.stream] = whole
                    line, head, data = b"", None, io.BytesIO()
    return frames
