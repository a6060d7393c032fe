"""Lets senders finish before their process ends, and makes its exit status say if they could not."""

import atexit
import ctypes
import multiprocessing
import multiprocessing.util
import os
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress

from .errors import Error
from .termination import Reprieve

_open: list["Ending"] = []


class Ending:
    """Calls `finish` when the process ends, unless it is cancelled. Its argument says whether the process is being terminated."""

    def __init__(self, finish: Callable[[bool], None]) -> None:
        self._finish, self._process = finish, os.getpid()
        _open.append(self)
        atexit.register(self.run)
        self._at_childs_exit = multiprocessing.util.Finalize(None, self.run, exitpriority=0)  # its children skip atexit
        if multiprocessing.parent_process():  # SIGTERM is the ordinary end of a Pool's children, and of daemonic ones
            reprieve.arm()

    def cancel(self) -> None:
        atexit.unregister(self.run)
        self._at_childs_exit.cancel()
        with suppress(ValueError):
            _open.remove(self)
        if not _open:
            reprieve.disarm()
            if _open and multiprocessing.parent_process():  # another thread has made a sender meanwhile
                reprieve.arm()

    def run(self, terminated: bool = False) -> None:
        if os.getpid() != self._process:
            return
        try:
            self._finish(terminated)
        except Error:
            traceback.print_exc()
            _fail_at_the_very_end()


def _finish_all() -> None:
    for ending in _open.copy():
        ending.run(terminated=True)


reprieve = Reprieve(_finish_all)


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
