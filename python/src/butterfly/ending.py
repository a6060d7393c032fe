"""Lets senders finish before their process ends, and makes its exit status say if they could not."""

import atexit
import ctypes
import multiprocessing
import multiprocessing.util
import os
import sys
import threading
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
        self._at_childs_exit: multiprocessing.util.Finalize[None] | None = None
        _open.append(self)
        if not _is_child():
            atexit.register(self._at_exit)
            return
        reprieve.arm()  # SIGTERM is the ordinary end of a Pool's children, and of daemonic ones
        self._enlist()
        multiprocessing.util.register_after_fork(self, Ending._enlist)  # a child that is still importing will clear its finalizers
        if multiprocessing.util.is_exiting() and _ordinary_threads():
            _Closer.ensure()

    def _enlist(self) -> None:
        if self in _open and os.getpid() == self._process:
            self._at_childs_exit = multiprocessing.util.Finalize(None, _end_child, exitpriority=0)  # a child skips atexit

    def cancel(self) -> None:
        atexit.unregister(self._at_exit)
        if self._at_childs_exit:
            self._at_childs_exit.cancel()
        with suppress(ValueError):
            _open.remove(self)
        if not _open:
            reprieve.disarm()
            if _open and _is_child():  # another thread has made a sender meanwhile
                reprieve.arm()

    def run(self, terminated: bool = False) -> bool:
        """Says whether it succeeded."""
        try:
            if os.getpid() == self._process:
                self._finish(terminated)
        except Error:
            traceback.print_exc()
            return False
        return True

    def _at_exit(self) -> None:
        """Python has settled on a status by now. To exit at once would skip other exit handlers, and leave open files unwritten."""
        if not self.run():
            libc = ctypes.CDLL(None)
            libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)


def _is_child() -> bool:
    """One that was not forked has no parent yet while it imports the main module."""
    return bool(multiprocessing.parent_process() or getattr(multiprocessing.current_process(), "_inheriting", False))


def _finish_all(terminated: bool = False) -> bool:
    outcomes = [ending.run(terminated) for ending in _open.copy()]
    return all(outcomes)


reprieve = Reprieve(lambda: _finish_all(terminated=True))


def _end_child() -> None:
    """A child runs its finalizers before it waits for its threads, which may still be sending."""
    if _ordinary_threads():
        _Closer.ensure()
    elif not _finish_all():
        multiprocessing.util.Finalize(None, _fail_child, exitpriority=-sys.maxsize)


def _ordinary_threads() -> list[threading.Thread]:
    """Those that Python waits for, but for the main one and closers."""
    others = (thread for thread in threading.enumerate() if thread is not threading.main_thread() and not isinstance(thread, _Closer))
    return [thread for thread in others if not thread.daemon]


class _Closer(threading.Thread):
    """Finishes a child's senders once all its ordinary threads have ended."""

    @classmethod
    def ensure(cls) -> None:
        if not any(isinstance(thread, cls) for thread in threading.enumerate()):
            cls(daemon=False).start()

    def run(self) -> None:
        threading.main_thread().join()
        while threads := _ordinary_threads():
            with suppress(RuntimeError):  # it is only just being started
                threads[0].join()
        if not _finish_all():
            _fail_child()


def _fail_child() -> None:
    try:
        sys.stdout.flush()
    finally:
        os._exit(1)
