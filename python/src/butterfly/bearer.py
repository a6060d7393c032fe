"""Finds the token, and reads its file again for each request. The rules are those of client/token.go."""

import json
import os
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

# The last token that has worked, by its file and its connection file. It is the process's, since fsspec makes a client for each address.
_accepted: dict[tuple[Path | None, Path], str] = {}


def _discover(connection_file: Path) -> tuple[str, Path | None] | None:
    """Finds the user's token, and its file, by WLCG bearer token discovery. A file that has worked counts while it is rewritten."""
    if token := os.environ.get("BEARER_TOKEN", "").strip():
        return token, None
    name = f"bt_u{os.geteuid()}"
    runtime = os.environ.get("XDG_RUNTIME_DIR")
    for path in filter(None, (os.environ.get("BEARER_TOKEN_FILE"), runtime and f"{runtime}/{name}", f"/tmp/{name}")):
        file = Path(path).absolute()
        with suppress(FileNotFoundError):  # its writer may remove it at any moment
            token = file.read_text().strip() if os.path.exists(file) else ""
        if token := token or _accepted.get((file, connection_file), ""):
            return token, file
    return None


@lru_cache(maxsize=8)  # a connection file with hundreds of streams is slow to parse
def _token_in(text: str) -> str | None:
    """Finds the token in a connection file, or in a file of its own."""
    if text.lstrip().startswith("{"):
        text = json.loads(text).get("token") or ""
    return words[0] if len(words := text.split()) == 1 else None


class Bearer:
    """The token that was given, or else the user's, or else the connection file's."""

    def __init__(self, given: str | None, connection_file: Path, its_token: str | None) -> None:
        self._token: str | None
        self._file: Path | None  # None if the token is fixed
        connection_file = connection_file.absolute()
        self._token, self._file = (given, None) if given else _discover(connection_file) or (its_token, connection_file)
        self._source = (self._file, connection_file)

    def note_accepted(self) -> None:
        _accepted[self._source] = self._token or ""

    def header(self) -> dict[str, str]:
        """Has the last token while the file has none, as when it is being written."""
        with suppress(OSError, ValueError):
            if self._file and self._file.is_file():  # a pipe cannot be read again
                self._token = _token_in(self._file.read_text()) or self._token
        return {"Authorization": f"Bearer {self._token}"} if self._token else {}

    def may_be_renewed(self) -> bool:
        """Whether a 401 is worth waiting out: the token has worked, so its renewal may just be late."""
        return self._file is not None and self._source in _accepted
