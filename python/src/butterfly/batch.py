"""Offers small frames that wait together in one request. A frame that this does not settle goes on alone."""

import json
import time
from collections.abc import Sequence
from typing import Any

from .connection import Connection, chunks
from .delivery import TURN_AFTER, Delivery, Receipt, is_final
from .errors import Error, StatusError
from .pace import Trip
from .sockets import certificate_of

# A batch has at most so many frames, which have at most so many bytes together. With their lines, that is within a buffer's bound.
BATCH_FRAMES, BATCH_BYTES = 256, 1 << 20
# A larger frame goes alone, as does one whose attributes a buffer will refuse.
SMALL_FRAME, MAX_ATTRIBUTES = 256 << 10, 1024


def offer_batch(connection: Connection, stream: str, buffer: str, frames: Sequence[Delivery]) -> list[Receipt | Error | None]:
    """Offers frames of one run to a buffer, which neither waits for room nor records a loss.

    Gives each frame's receipt, its final error, or None. Raises an Error if the buffer is silent, failing or revoked.
    """
    route = connection.route(stream)
    pace = route.pace(buffer)
    trips = [Trip(pace, len(frame.data)) for frame in frames]
    outcomes: list[Receipt | Error | None] = [None] * len(frames)
    try:
        answers = _post(connection, stream, buffer, frames)
        now = time.monotonic()
        for i, (frame, trip, answer) in enumerate(zip(frames, trips, answers, strict=True)):
            if answer["status"] < 300 and answer.get("checksum") == frame.checksum:
                trip.see(now)
                route.trust(buffer)
                outcomes[i] = Receipt(buffer, answer["status"] != 202, trip)
            elif is_final(error := StatusError(answer["status"], answer.get("detail", ""))):
                outcomes[i] = error
    except StatusError:
        pass  # it may be only batches that are refused
    except Error:
        route.shun(buffer)
        raise
    finally:
        for trip, outcome in zip(trips, outcomes, strict=True):
            if not isinstance(outcome, Receipt) or outcome.copied:
                trip.end()
    return outcomes


def _post(connection: Connection, stream: str, buffer: str, frames: Sequence[Delivery]) -> list[dict[str, Any]]:
    body = []
    for frame in frames:
        body += [b"%d %d %s %s\n" % (frame.frame, len(frame.data), frame.checksum.encode(), frame.attributes), frame.data]
    answer = connection.request(
        "POST",
        f"{buffer}/{frames[0].series}/frames?{frames[0].query}&elsewhere=true",
        b"".join(body),
        silence=TURN_AFTER,
        heard=lambda headers: connection.route(stream).learn(buffer, headers),
    )
    certificate, text = certificate_of(answer), b"".join(chunks(answer))
    if connection.is_revoked(certificate):
        raise Error(f"the key of {buffer} is revoked")
    answers: list[dict[str, Any]] = json.loads(text)
    return answers
