"""Bug 3101: a child of multiprocessing is terminated while a thread other than its main one has a sender."""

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
