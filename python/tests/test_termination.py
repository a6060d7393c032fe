"""Bugs 3101 and 3602: a child of multiprocessing ends while a thread, or its main module, has a sender."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import test_senders
from test_senders import Buffers
from test_vouching import script

certificate, buffers = test_senders.certificate, test_senders.buffers

CHILD = """
import itertools, os, signal, threading
context = multiprocessing.get_context('fork')
ready, queued = context.Semaphore(0), context.RawValue('i', 0)
def in_thread(work):
    threading.Thread(target=work, daemon=True).start()
def child():
{}
    threading.Event().wait()
process = context.Process(target=child)
process.start()
ready.acquire()
process.terminate()
process.join()
print(process.exitcode, queued.value)
"""

ENDLESS = """
    def readout():
        sender = client.sender('s000', memory=100)
        for frame in itertools.count():
            sender.send(1, frame, b'data', block=True)
            queued.value = frame + 1
            if frame == 50:
                ready.release()
    in_thread(readout)
"""

CLOSED = """
    in_thread(lambda: (client.sender('s000').close(), ready.release()))
"""

GRANDCHILD = """
    def readout():
        sender, born = client.sender('s000'), context.Semaphore(0)
        grandchild = context.Process(target=lambda: (born.release(), signal.pause()))
        grandchild.start()
        born.acquire()
        grandchild.terminate()
        grandchild.join()
        if grandchild.exitcode == -signal.SIGTERM:
            sender.send(1, 0, b'data')
            queued.value = 1
        ready.release()
    in_thread(readout)
"""


@pytest.mark.parametrize(("child", "least"), [(ENDLESS, 51), (CLOSED, 0), (GRANDCHILD, 1)], ids=["endless", "closed", "grandchild"])
def test_it_sends_all_that_was_queued_and_dies_of_the_signal(buffers: Buffers, child: str, least: int) -> None:
    status, queued = map(int, script(buffers, CHILD.format(child)).stdout.split())
    assert status == -15 and queued >= least
    assert set(buffers.own.frames | buffers.standby.frames) >= set(range(queued))


GLOBAL = """
import butterfly, multiprocessing, os, sys
sender = butterfly.Client(os.environ['FILE'], patience=10).sender('s000')
def send():
    sender.send(1, 0, b'last')
if __name__ == '__main__':
    context = multiprocessing.get_context(sys.argv[1])
    context.set_forkserver_preload([])
    with context.Pool(1) as pool:
        pool.apply(send)
        if sys.argv[2] == 'returns':
            pool.close()
            pool.join()
"""


@pytest.mark.parametrize(("method", "end"), [("spawn", "is terminated"), ("forkserver", "returns")])
def test_a_child_sends_the_queue_of_a_sender_that_it_made_at_import(buffers: Buffers, tmp_path: Path, method: str, end: str) -> None:
    """Bug 3602."""
    buffers.own.mood = "hung"
    (tmp_path / "readout.py").write_text(GLOBAL)
    subprocess.run([sys.executable, tmp_path / "readout.py", method, end], env=os.environ | {"FILE": str(buffers.file())}, check=True)
    assert buffers.standby.frames == {0: b"last"}
