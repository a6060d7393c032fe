"""Brings one frame to any of its stream's buffers. The rules are those of client/delivery.go."""

import json
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import xxhash

from .connection import CONNECT_TIMEOUT, STALL_TIMEOUT, Backoff, Connection, Denied, Stalled, Transient, chunks
from .errors import Error, NotFoundError, RefusedError, RevokedError, StatusError, UnreachableError
from .pace import Trip
from .route import BUFFERS_HEADER
from .sockets import certificate_of

CHECKSUM_HEADER = "Butterfly-Checksum"
ATTRIBUTES_HEADER = "Butterfly-Attributes"
# A buffer refuses attributes that are far shorter. To a header of any length it might give no answer.
LONGEST_HEADER = 8 << 10
# For this many seconds a buffer may show no progress, before its frame is offered to the next.
TURN_AFTER = 1


class Receipt(NamedTuple):
    buffer: str
    copied: bool  # a second machine has the frame too
    trip: Trip  # has ended if the frame is copied


def encode_attributes(attributes: Mapping[str, str] | None) -> bytes:
    """Spells a frame's attributes. It is for the buffer to refuse those that are too long, not strings or not UTF-8."""
    if not attributes:
        return b""
    text = json.dumps(dict(attributes), ensure_ascii=False, separators=(",", ":"))
    return text.replace("\x7f", "\\u007f").encode(errors="surrogatepass")


def decode_attributes(encoded: bytes) -> dict[str, str]:
    return dict(json.loads(encoded or b"{}"))


def _answer_in(error: Error) -> StatusError:
    """The answer that caused an error. Its status is 0 if there was none."""
    answer = error.__cause__ or error
    return answer if isinstance(answer, StatusError) else StatusError(0, str(error))


def is_final(error: Error) -> bool:
    """Whether an answer ends a delivery, whichever buffer gave it."""
    return _answer_in(error).status in (400, 403, 409, 413)


def is_refusal(error: Error) -> bool:
    """Whether a buffer has recorded the frame as lost. A 503 may be a proxy's, so it is repeated, and a refusal then gives 410."""
    return _answer_in(error).status == 410


class Delivery:
    """A standby can only help: if none takes the frame, the answer of the stream's own buffer counts, as if that were the only one."""

    def __init__(
        self, connection: Connection, run: int, stream: str, frame: int, data: bytes, attributes: bytes, wait: float, query: str = ""
    ) -> None:
        self.attributes = attributes  # as encode_attributes spells them
        self.run, self.frame, self.data, self.checksum = run, frame, data, xxhash.xxh3_128_hexdigest(data)
        self._connection, self._stream, self._route, self._wait = connection, stream, connection.route(stream), wait
        self.series, self.query = f"v1/runs/{run:d}/streams/{stream}", f"wait={wait:f}s&progress=true{query}"
        self.hastened = False  # it was late at one buffer, and has been offered to a quicker one
        self._declining: set[str] = set()  # the buffers that have answered 507
        self._revoked: set[str] = set()  # those that have acknowledged the frame with a revoked key

    def deliver(self, backoff: Backoff, queued: float = 0) -> Receipt:
        """Goes round the buffers until the frame has a final answer. It has waited `queued` seconds for its turn."""
        if not self._route.buffers:  # the stream may be newer than the connection file
            self._ask_the_way()
        if not self._route.buffers:
            raise NotFoundError(404, f"the cluster has no stream {self._stream!r}")
        began, longest, own_is_full = time.monotonic(), STALL_TIMEOUT + self._wait, False
        renewal, repeated = Backoff(self._connection.patience), False
        while True:
            # The limit grows, so that buffers which are all slow still get the frame.
            silence = min(max(time.monotonic() - began, TURN_AFTER), longest)
            own, order, has_choice = self._route.plan(len(self.data), queued)
            hasty = has_choice and not own_is_full
            try:
                return self._round(own, order, silence, hasty, may_wait=hasty)
            except Denied as denial:
                self._connection.await_renewal(denial, renewal)
            except Error as error:
                answer = _answer_in(error)
                own_is_full = answer.status in (429, 507)
                if self._revoked and not is_final(error) and not own_is_full:
                    return self._look_beyond(silence)
                if is_refusal(error):
                    raise RefusedError(answer.status, answer.detail) from None
                if answer.status == 503 and not repeated:
                    repeated = True
                    continue  # to learn whether it was a refusal, however little patience there is
                if isinstance(error, Transient) and not own_is_full:
                    self._ask_the_way()
                if hasty and (own_is_full or (isinstance(error, Stalled) and silence < longest)):
                    continue  # the stream's own buffer has not had its full chance, so this costs no patience
                if not isinstance(error, Transient):
                    raise
                backoff.wait(UnreachableError(f"no answer: {error}"))

    def _round(self, own: str, order: list[str], silence: float, hasty: bool, may_wait: bool) -> Receipt:
        """Offers the frame to each buffer, and then again to those that declined it.

        One that is draining, or without its disk, then takes it. If the frame `may_wait` at its own buffer, that comes first.
        """
        self._declining.clear()
        try:
            return self._offer_to_each(own, order, silence, hasty)
        except Error as verdict:
            if is_final(verdict) or (may_wait and _answer_in(verdict).status in (429, 507)):
                raise
            try:
                return self._offer_to_each(own, [buffer for buffer in order if buffer in self._declining], silence, True, "&declined=true")
            except Error as error:
                if is_final(error):
                    raise
            raise

    def _offer_to_each(self, own: str, order: list[str], silence: float, hasty: bool, terms: str = "") -> Receipt:
        """Offers the frame to each buffer once. Unless it is `hasty`, it first waits for room at the stream's own."""
        verdict: Error = Transient("no other buffer takes the stream")
        for buffer in order if hasty else sorted(order, key=lambda buffer: buffer != own):
            try:
                return self._offer(buffer, silence if hasty or buffer != own else None, terms)
            except Error as error:
                if is_final(error):
                    self._route.trust(buffer)
                    raise
                self._route.shun(buffer)
                if _answer_in(error).status == 507 and (hasty or buffer != own):
                    self._declining.add(buffer)
                if buffer == own or own not in order:
                    verdict = error
        try:
            raise verdict
        finally:
            del verdict  # or its traceback would keep the frame's bytes until the next garbage collection

    def _look_beyond(self, silence: float) -> Receipt:
        """Is for a frame that only revoked keys have acknowledged. Their buffers hear of no new map."""
        self._ask_the_way()
        own, order, _ = self._route.plan(len(self.data))
        try:
            return self._offer_to_each(own, [buffer for buffer in order if buffer not in self._revoked], silence, hasty=True)
        except Error as error:
            if is_final(error):
                raise
        name = f"frame {self.frame} of {self._stream} in run {self.run}"
        raise RevokedError(f"{name} was acknowledged with a revoked key, perhaps by a thief: keep it until it is saved") from None

    def send_again(self, silent: str | None, silence: float) -> Receipt:
        """Offers the frame to each buffer but a silent one. It never waits for room, and so never causes a loss record."""
        if silent:
            self._route.shun(silent)
        own, order, _ = self._route.plan(len(self.data))
        try:
            return self._round(own, [buffer for buffer in order if buffer != silent], silence, hasty=True, may_wait=False)
        except Transient:
            self._ask_the_way()
            raise

    def hasten(self, buffer: str) -> Receipt | None:
        """Offers the frame to one more buffer, which neither waits for room nor records a loss."""
        self.hastened = True
        with suppress(Error):
            return self._offer_to_each(buffer, [buffer], CONNECT_TIMEOUT, hasty=True)
        return None

    def _offer(self, buffer: str, silence: float | None, terms: str) -> Receipt:
        """Gives one buffer its chance. With a limit on silence, a full buffer neither waits nor records a loss."""
        trip, copied = Trip(self._route.pace(buffer), len(self.data)), True
        try:
            # A wait for room says nothing of the buffer's speed. Nor does a frame that a store may be fetching from a slow one.
            if silence is None or self.hastened:
                trip.end()
            copied = self._put_unless_revoked(buffer, silence, terms) != 202
            trip.see(time.monotonic())
        finally:
            if copied:
                trip.end()
        self._route.trust(buffer)
        return Receipt(buffer, copied, trip)

    def _put_unless_revoked(self, buffer: str, silence: float | None, terms: str) -> int:
        status, certificate = self._put(buffer, silence, terms)
        if self._connection.is_revoked(certificate):
            self._connection.close()  # the socket may be older than the buffer's new certificate
            status, certificate = self._put(buffer, silence, terms)
            if self._connection.is_revoked(certificate):
                self._revoked.add(buffer)
                raise RevokedError(f"the key of {buffer} is revoked")
        return status

    def _put(self, buffer: str, silence: float | None, terms: str) -> tuple[int, str | None]:
        url = f"{buffer}/{self.series}/frames/{self.frame:d}?{self.query}{'&elsewhere=true' if silence else ''}{terms}"
        stream_exists = False

        def heard(headers: Mapping[str, str]) -> None:
            nonlocal stream_exists
            stream_exists = BUFFERS_HEADER in headers
            self._route.learn(buffer, headers)

        try:
            headers = {CHECKSUM_HEADER: self.checksum}
            if self.attributes:
                headers[ATTRIBUTES_HEADER] = self.attributes[:LONGEST_HEADER].decode("latin-1")  # which is sent byte for byte
            success = self._connection.request("PUT", url, self.data, headers, self._wait, silence=silence, heard=heard)
        except NotFoundError as error:
            if stream_exists:  # it has moved
                raise Transient(str(error)) from None
            raise
        certificate = certificate_of(success)
        success.drain_conn()
        return success.status, certificate

    def _ask_the_way(self) -> None:
        """Lets some other buffer say which ones take the stream now."""
        if other := self._route.any_other():
            with suppress(Error):
                ask_copies(self._connection, other, self.run, self._stream, [], TURN_AFTER)


def ask_copies(
    connection: Connection, buffer: str, run: int, stream: str, frames: Sequence[tuple[int, str]], silence: float
) -> tuple[list[str], Mapping[str, str]]:
    """Asks a buffer about frames, by number and checksum. Each is `copied`, only `here`, or `absent`.

    It also gives the answer's headers.
    """
    answer = connection.request(
        "POST",
        f"{buffer}/v1/runs/{run:d}/streams/{stream}/copies",
        json.dumps([{"frame": frame, "checksum": checksum} for frame, checksum in frames]).encode(),
        {"Content-Type": "application/json"},
        silence=silence,
        heard=lambda headers: connection.route(stream).learn(buffer, headers),
    )
    certificate, body = certificate_of(answer), b"".join(chunks(answer))
    if connection.is_revoked(certificate):
        connection.close()  # the socket may be older than the buffer's new certificate
        raise Error(f"the key of {buffer} is revoked")
    with suppress(ValueError):
        if isinstance(states := json.loads(body), list) and len(states) == len(frames):
            return states, answer.headers
    raise Error(f"{buffer} did not say what has become of each frame")
