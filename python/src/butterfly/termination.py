"""Puts off the end that SIGTERM brings, for a process that has no handler of its own, until its last work is done."""

import faulthandler
import os
import signal
import threading
from collections.abc import Callable


class Reprieve:
    """While it is armed, SIGTERM calls `last_work`, and only then ends the process. Any thread may arm it."""

    def __init__(self, last_work: Callable[[], object]) -> None:
        self._last_work = last_work
        self.has_begun = False
        self._bell: int | None = None
        os.register_at_fork(after_in_child=self._leave_parents_bell)

    def arm(self) -> None:
        if _is_handled():
            return
        if _in_main_thread():
            signal.signal(signal.SIGTERM, self._handle)
            return
        # Only the main thread may set a handler. But any may have faulthandler write to a pipe when a signal comes.
        if self._bell is None:
            ear, self._bell = os.pipe()
            os.set_blocking(self._bell, False)
            threading.Thread(target=self._listen, args=[ear], daemon=True).start()
        faulthandler.register(signal.SIGTERM, self._bell, all_threads=False)

    def disarm(self) -> None:
        if _in_main_thread() and signal.getsignal(signal.SIGTERM) == self._handle:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        self._silence_bell()

    def _silence_bell(self) -> None:
        if self._bell is not None and not _is_handled():  # or it would take away a handler that was set since
            faulthandler.unregister(signal.SIGTERM)

    def _leave_parents_bell(self) -> None:
        self._silence_bell()
        self._bell, self.has_begun = None, False

    def _handle(self, *_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        self.has_begun = True
        try:
            self._last_work()
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)

    def _listen(self, ear: int) -> None:
        os.read(ear, 1)
        self.has_begun = True
        try:
            self._last_work()
        finally:
            faulthandler.unregister(signal.SIGTERM)
            os.kill(os.getpid(), signal.SIGTERM)


def _is_handled() -> bool:
    return signal.getsignal(signal.SIGTERM) != signal.SIG_DFL


def _in_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
