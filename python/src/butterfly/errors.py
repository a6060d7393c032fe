"""What can go wrong. Only NotFoundError is an OSError, because fsspec takes any OSError for an empty directory."""

from collections.abc import Sequence
from dataclasses import dataclass, field


class Error(Exception):
    """The base of this package's errors."""


class StatusError(Error):
    """A node's answer, when that is not a success."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.detail} (HTTP {self.status})"


class NotFoundError(StatusError, FileNotFoundError):
    """No keeper that answers knows of such a run, pass, stream or frame."""


class CursorGoneError(StatusError):
    """Events may have been missed: the cursor is too old, or the ledger was restored without its event. Begin again with no cursor."""


class RefusedError(StatusError):
    """A buffer had no room for a frame, and has recorded it as lost."""


class RevokedError(Error):
    """A frame was delivered, but acknowledged with a revoked key, perhaps by a thief. Keep it until it is saved, and go on sending."""


class UnreachableError(Error):
    """No node answered in time. A request that changes something may still have taken effect."""


class QueueFullError(Error):
    """A Sender has no memory left for a frame. The caller still has the only copy."""


@dataclass(frozen=True)
class Unsent:
    """A frame that a Sender hands back. This may be its only copy."""

    run: int
    frame: int
    data: bytes = field(repr=False)
    error: Exception
    attributes: dict[str, str] = field(default_factory=dict, hash=False)


class UnsentError(Error):
    """A Sender could not deliver some `frames`, or no buffer vouches for them any longer.

    `forgotten` has the run and the number of each such frame whose bytes it had let go in an outage of both sites.
    """

    def __init__(self, frames: list[Unsent], forgotten: Sequence[tuple[int, int]] = ()) -> None:
        super().__init__(frames, forgotten)
        self.frames, self.forgotten = frames, list(forgotten)

    def __str__(self) -> str:
        parts = [f"{len(self.frames)} frames were not sent. The first is frame {first.frame}: {first.error}" for first in self.frames[:1]]
        doubt = f"No buffer vouches for {len(self.forgotten)} frames that were forgotten in an outage of both sites"
        return ". ".join(parts + [f"{doubt}. The first is frame {frame} of run {run}" for run, frame in self.forgotten[:1]])


class IncompleteError(Error):
    """A listing would lack something that exists, or a pass will never be complete."""


class BehindError(IncompleteError):
    """Every keeper that answered is cut off from the other locations or from the ledger's majority, so its answer may be short."""


class ChecksumError(Error):
    """The bytes that were read are not the bytes that were stored."""


class GapWarning(UserWarning):
    """A listing has all that there is to read, but that is not the whole run: some of it is lost, failed or still to come."""
