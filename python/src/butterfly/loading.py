"""Keeps what a program's `setup` has loaded for each pass."""

import contextlib
import json
import os
import socket
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

KEPT = 8
"""For how many settings a process keeps what it has loaded."""


def variable(name: str) -> str:
    return name.upper().replace("-", "_")


@dataclass(frozen=True)
class Settings:
    """All that a `setup` may depend on. Passes that have the same, over any runs, share what it returns."""

    parameters: Mapping[str, str]
    files: Mapping[str, Path]

    def file(self, name: str) -> Path:
        return self.files[variable(name)]

    def __hash__(self) -> int:
        return hash((frozenset(self.parameters.items()), frozenset(self.files.items())))


def serve_by_settings(control: socket.socket, serve: Callable[[socket.socket, Settings | None], None]) -> None:
    """Hands each of a shared program's tasks to a fork that serves all those with its settings.

    So one pass's setup holds up no other pass, even if it hangs or crashes, and its memory goes with that fork.
    """
    forks: dict[Settings | None, socket.socket] = {}  # the last used last
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as worker:
            settings = _peek(worker)
            fork = forks.pop(settings, None)
            if fork is None or not _hand(fork, worker):
                fork = _start(serve, settings, [control, worker, *forks.values()])
                _hand(fork, worker)
            forks[settings] = fork
            if len(forks) > KEPT:
                forks.pop(next(iter(forks))).close()


def _peek(worker: socket.socket) -> Settings | None:
    """A task whose line is too long for the socket, since it has thousands of inputs, must load for itself."""
    worker.setblocking(True)
    try:
        line: dict[str, Any] = json.loads(worker.recv(1 << 18, socket.MSG_PEEK).partition(b"\n")[0])
    except (OSError, ValueError):
        return None
    return Settings(line["parameters"] or {}, {variable(name): Path(path) for name, path in line.get("files", {}).items()})


def _hand(fork: socket.socket, worker: socket.socket) -> bool:
    try:
        socket.send_fds(fork, [b"\0"], [worker.fileno()])
    except OSError:  # it has died
        fork.close()
        return False
    return True


def _start(
    serve: Callable[[socket.socket, Settings | None], None], settings: Settings | None, not_its_own: list[socket.socket]
) -> socket.socket:
    ours, theirs = socket.socketpair()
    if os.fork() != 0:
        theirs.close()
        return ours
    try:
        for other in (ours, *not_its_own):
            other.close()
        serve(theirs, settings)
        with contextlib.suppress(ChildProcessError):  # SIGCHLD is ignored, so this waits for all its tasks
            os.wait()
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)
