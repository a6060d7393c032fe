"""Hides the round trips and syncs of many small reads."""

import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")
U = TypeVar("U")

READS_AT_ONCE = 8


def in_parallel(work: Callable[[T], U], items: Sequence[T]) -> list[U]:
    """Is `map` on several threads. After an error no more items are begun, and that of the earliest item is raised.

    It does without `concurrent.futures`, which refuses all work once the main thread has ended.
    """
    results: dict[int, U] = {}
    failures: dict[int, BaseException] = {}
    left, taking = enumerate(items), threading.Lock()

    def take() -> tuple[int, T] | None:
        with taking:
            return None if failures else next(left, None)

    def run() -> None:
        for i, item in iter(take, None):
            try:
                results[i] = work(item)
            except BaseException as error:
                failures[i if isinstance(error, Exception) else -1] = error  # an interruption comes first

    threads = []
    try:
        with suppress(RuntimeError):  # no thread can start in an exit handler, and this one does the work too
            for _ in range(min(len(items), READS_AT_ONCE) - 1):
                (thread := threading.Thread(target=run, daemon=True)).start()
                threads.append(thread)
        run()
    except BaseException as interruption:
        failures[-1] = interruption
    for thread in threads:
        thread.join()
    if failures:
        raise failures[min(failures)]
    return [results[i] for i in range(len(items))]
