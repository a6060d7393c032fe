"""How many frames Python's sender has on their way at once. test_sharing.py has the cases with slow buffers."""

import itertools
import threading
import time

import pytest
import test_senders
from cluster import until
from test_senders import Buffers

import butterfly
from butterfly.sender import Sender

certificate, buffers = test_senders.certificate, test_senders.buffers


@pytest.mark.parametrize(
    ("size", "connections", "quick", "at_once"), [(1000, 4, 1e9, 16), (200_000, 4, 1e9, 5), (1000, 4, 0, 4), (1000, 2, 1e9, 2)]
)
def test_small_frames_go_many_at_once_to_a_quick_buffer(
    buffers: Buffers, monkeypatch: pytest.MonkeyPatch, size: int, connections: int, quick: float, at_once: int
) -> None:
    queued, counted, calls, held = threading.Event(), threading.Event(), itertools.count(), []

    def deliver(*_: object) -> None:
        queued.wait()
        if next(calls) >= 20:
            held.append(None)
            counted.wait()

    monkeypatch.setattr(butterfly.sender, "QUICK_UPLOAD", quick)
    monkeypatch.setattr(Sender, "_deliver", deliver)
    with butterfly.Client(buffers.file()).sender("s000", connections=connections) as sender:
        try:
            for frame in range(50):
                sender.send(1, frame, bytes(size))
            queued.set()
            until(lambda: len(held) >= at_once)
            time.sleep(0.1)
            assert len(held) == at_once
        finally:
            queued.set()
            counted.set()
