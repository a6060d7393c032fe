"""Lets senders finish before their process ends, and makes its exit status say if they could not."""

import atexit
import ctypes
import multiprocessing
import multiprocessing.util
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress

from .errors import Error

_open: list["Ending"] = []


class Ending:
    """Calls `finish` when the process ends, unless it is cancelled. Its argument says whether the process is being terminated."""

    def __init__(self, finish: Callable[[bool], None]) -> None:
        self._finish, self._process = finish, os.getpid()
        _open.append(self)
        atexit.register(self.run)
        self._at_childs_exit = multiprocessing.util.Finalize(None, self.run, exitpriority=0)  # its children skip atexit
        if multiprocessing.parent_process():  # SIGTERM is the ordinary end of a Pool's children, and of daemonic ones
            _replace_handler(signal.SIG_DFL, _on_termination)

    def cancel(self) -> None:
        atexit.unregister(self.run)
        self._at_childs_exit.cancel()
        with suppress(ValueError):
            _open.remove(self)
        if not _open:
            _replace_handler(_on_termination, signal.SIG_DFL)

    def run(self, terminated: bool = False) -> None:
        if os.getpid() != self._process:
            return
        try:
            self._finish(terminated)
        except Error:
            traceback.print_exc()
            _fail_at_the_very_end()


def _replace_handler(old: object, new: Callable[..., None] | signal.Handlers) -> None:
    if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == old:
        signal.signal(signal.SIGTERM, new)


def _on_termination(*_: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for ending in _open.copy():
        ending.run(terminated=True)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def _fail_at_the_very_end() -> None:
    """Python has settled on a status by now. To exit at once would skip other exit handlers, and leave open files unwritten."""
    if multiprocessing.parent_process():
        multiprocessing.util.Finalize(None, _fail_child, exitpriority=-sys.maxsize)
    else:
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)


def _fail_child() -> None:
    try:
        sys.stdout.flush()
    finally:
        os._exit(1)
