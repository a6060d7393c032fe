"""Reads the cluster's log of events."""

from collections.abc import Iterator
from urllib.parse import urlencode

import msgspec
from urllib3 import BaseHTTPResponse

from .connection import Backoff, Connection, Transient, lines
from .errors import CursorGoneError, StatusError, UnreachableError
from .types import Event


def list_events(connection: Connection, cursor: str | None, since: str | None, follow: bool) -> Iterator[Event]:
    """If a keeper fails, it goes on behind the last event at another."""

    def begin(keeper: str) -> tuple[str, BaseHTTPResponse]:
        query = {"after": cursor or "", "follow": str(follow).lower()} | ({"since": since} if since else {})
        try:
            return keeper, connection.request("GET", f"{keeper}/v1/events?{urlencode(query)}")
        except StatusError as error:
            if error.status == 410:
                raise CursorGoneError(error.status, error.detail) from None
            raise

    backoff = Backoff(connection.patience)
    while True:
        keeper, answer = connection.ask(begin, outwait=follow)
        try:
            for line in lines(answer):
                backoff.reset()
                if line:
                    event = msgspec.json.decode(line, type=Event)
                    cursor = event.cursor
                    yield event
            if not follow:
                return
            raise Transient("the keeper has ended the listing")
        except Transient as error:
            connection.shun(keeper)
            backoff.wait(UnreachableError(f"no answer: {error}"))
