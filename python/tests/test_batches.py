"""More cases for the senders: small frames share a request, and each keeps its attributes and its own answer."""

import itertools
import threading
import time

import pytest
import test_senders
from cluster import until
from test_senders import Buffers, Readout, every_sender, keeping_senders, played_by

import butterfly
from butterfly.sender import Sender

certificate, commands, buffers = test_senders.certificate, test_senders.commands, test_senders.buffers
queuing_senders = played_by(["c++", "python", "command"])  # the Go program sends one frame at a time, and the command is its Sender

NOTE = 'Maße \x7f\t\n"<b>" \\ 束'


@queuing_senders
@pytest.mark.parametrize("mood", ["well", "dead", "hung", "crowded", "moved", "unbatching"])
def test_whatever_becomes_of_a_batch_its_frames_arrive(buffers: Buffers, readout: Readout, mood: str) -> None:
    readout.note, buffers.own.map = NOTE, [buffers.own, buffers.standby]
    buffers.own.mood_from_a_batch = mood
    until(lambda: readout.send(50, 100) and any(len(batch) > 1 for batch in buffers.own.batches))
    readout.ends(within=120)
    assert buffers.own.frames | buffers.standby.frames == readout.sent
    assert buffers.own.attributes | buffers.standby.attributes == dict.fromkeys(readout.sent, {"note": NOTE})


@played_by(["c++", "python"])  # the command stops at a conflict
def test_a_frame_of_a_batch_fails_alone(buffers: Buffers, readout: Readout) -> None:
    buffers.own.conflicting = buffers.standby.conflicting = conflicting = range(7, 1 << 32, 50)
    until(lambda: readout.send(50, 100) and any(frame in conflicting for batch in buffers.own.batches for frame in batch[1:]))
    readout.ends(complaining="409", within=120)
    assert buffers.own.frames | buffers.standby.frames == {frame: data for frame, data in readout.sent.items() if frame not in conflicting}


@every_sender
def test_attributes_go_with_a_frame_to_the_standby(buffers: Buffers, readout: Readout) -> None:
    readout.note, buffers.own.mood = NOTE, "dead"
    readout.send()
    readout.ends()
    assert buffers.standby.attributes == {0: {"note": NOTE}}


@keeping_senders
def test_attributes_go_with_a_frame_that_is_sent_again(buffers: Buffers, readout: Readout) -> None:
    readout.note, buffers.own.mood, buffers.standby.mood = NOTE, "alone", "dead"
    readout.send_to(buffers.own)
    buffers.own.mood, buffers.standby.mood = "dead", "well"
    readout.ends()
    assert buffers.standby.attributes == {0: {"note": NOTE}}


@played_by(["c++", "go", "python"])  # the command refuses them before it reads a frame
@pytest.mark.parametrize("length", [1024, 100_000])
def test_a_frame_with_long_attributes_is_handed_back(buffers: Buffers, readout: Readout, length: int) -> None:
    readout.note = "x" * length
    readout.send()
    readout.ends(complaining="(?s)400.*attributes|attributes.*400")
    assert not buffers.own.frames and not buffers.standby.frames


def test_python_hands_the_attributes_back_too(buffers: Buffers) -> None:
    attributes = {"note": "x" * 2000}
    with pytest.raises(butterfly.UnsentError) as raised, butterfly.Client(buffers.file()).sender("s000") as sender:
        sender.send(1, 0, b"bytes", attributes=attributes)
    assert [(unsent.data, unsent.attributes) for unsent in raised.value.frames] == [(b"bytes", attributes)]


@pytest.mark.parametrize(
    ("size", "connections", "quick", "taker", "most"),
    [
        (100, 4, 1e9, "own", 256),
        (200_000, 4, 1e9, "own", 5),
        (300_000, 4, 1e9, "own", 1),
        (100, 4, 0, "own", 1),
        (100, 2, 1e9, "own", 1),
        (100, 4, 1e9, "standby", 1),
    ],
)
def test_only_small_frames_go_together_and_only_to_a_quick_buffer(
    buffers: Buffers, monkeypatch: pytest.MonkeyPatch, size: int, connections: int, quick: float, taker: str, most: int
) -> None:
    queued, lengths, data = threading.Event(), [], bytes(size)

    def deliver(_: Sender, frames: list, buffer: str = getattr(buffers, taker).url) -> str:
        queued.wait()
        lengths.append(len(frames))
        for frame in frames:
            frame.settled = True
        return buffer

    monkeypatch.setattr(butterfly.sender, "QUICK_UPLOAD", quick)
    monkeypatch.setattr(Sender, "_deliver_together", deliver)
    monkeypatch.setattr(Sender, "_deliver", lambda sender, frame: deliver(sender, [frame]))
    with butterfly.Client(buffers.file()).sender("s000", connections=connections) as sender:
        try:
            for frame in range(600):
                sender.send(1, frame, data)
        finally:
            queued.set()
    assert (max(lengths), sum(lengths)) == (most, 600)


@pytest.mark.parametrize(("size", "connections", "quick"), [(200_000, 4, 1e9), (1000, 4, 0), (1000, 2, 1e9)])
def test_as_many_requests_are_under_way_as_the_sender_has_connections(
    buffers: Buffers, monkeypatch: pytest.MonkeyPatch, size: int, connections: int, quick: float
) -> None:
    queued, counted, calls, held, data = threading.Event(), threading.Event(), itertools.count(), [], bytes(size)

    def deliver(_: Sender, frames: list, buffer: str = buffers.own.url) -> str:
        queued.wait()
        if next(calls) >= 20:
            held.append(None)
            counted.wait()
        for frame in frames:
            frame.settled = True
        return buffer

    monkeypatch.setattr(butterfly.sender, "QUICK_UPLOAD", quick)
    monkeypatch.setattr(Sender, "_deliver_together", deliver)
    monkeypatch.setattr(Sender, "_deliver", lambda sender, frame: deliver(sender, [frame]))
    with butterfly.Client(buffers.file()).sender("s000", connections=connections) as sender:
        try:
            for frame in range(200):
                sender.send(1, frame, data)
            queued.set()
            until(lambda: len(held) >= connections)
            time.sleep(0.1)  # for one too many to show itself
            assert len(held) == connections
        finally:
            queued.set()
            counted.set()
