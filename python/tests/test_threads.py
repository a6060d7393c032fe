"""Senders beside threads that go on sending."""

import subprocess
from pathlib import Path

import pytest
import test_senders
from test_senders import Buffers
from test_vouching import script

certificate, buffers = test_senders.certificate, test_senders.buffers

CARD = """
import threading
def stream(sender):
    threading.main_thread().join()
    sender = sender or client.sender('s000')
    for frame in range(20):
        sender.send(1, frame, b'data')
def card():
    threading.Thread(target=stream, args=[{}]).start()
child = multiprocessing.get_context('fork').Process(target=card)
child.start()
child.join()
print(child.exitcode)
"""


@pytest.mark.parametrize("sender", ["client.sender('s000')", "None"])
def test_a_child_finishes_its_senders_after_its_threads(buffers: Buffers, sender: str) -> None:
    """Bug 3322."""
    assert script(buffers, CARD.format(sender)).stdout == "0\n"
    assert set(buffers.own.frames | buffers.standby.frames) == set(range(20))
    buffers.own.mood = buffers.standby.mood = 403
    assert script(buffers, CARD.format(sender)).stdout == "1\n"


ENDLESS = """
import itertools, os, signal, threading, time
signal.alarm(60)
sender = client.sender('s000')
sender.send(1, 0, b'data')
threading.Thread(target=lambda: [time.sleep(0.1) or sender.send(1, frame, b'data') for frame in itertools.count(1)]).start()
sender.flush()
os._exit(0)
"""


def test_pythons_flush_waits_for_no_later_frame(buffers: Buffers) -> None:
    """Bug 3324."""
    buffers.own.mood = buffers.standby.mood = "alone"
    assert script(buffers, ENDLESS).returncode == 0
    assert 0 in buffers.own.frames | buffers.standby.frames


def test_the_cpp_flush_waits_for_no_later_frame(buffers: Buffers, build: Path) -> None:
    """Bug 3324."""
    buffers.own.mood = buffers.standby.mood = "alone"
    subprocess.run([build / "endless", buffers.file()], check=True, timeout=60)
    assert 0 in buffers.own.frames | buffers.standby.frames
