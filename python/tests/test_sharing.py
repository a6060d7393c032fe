"""More cases for every sender: a stream is shared among its buffers by their speed. Bug 5001."""

import time

import pytest
import test_senders
from cluster import until
from test_senders import Buffers, Readout, keeping_senders

certificate, commands = test_senders.certificate, test_senders.commands

SIZE, PERIOD = 20_000, 0.1
RATE = SIZE / PERIOD


def stream(readout: Readout, seconds: float) -> dict[int, float]:
    """Sends frames on time unless the sender holds them back, and gives the time at which each was due."""
    began, due = time.monotonic(), {}
    for i in range(round(seconds / PERIOD)):
        time.sleep(max(0, began + i * PERIOD - time.monotonic()))
        due |= dict.fromkeys(readout.send(size=SIZE), began + i * PERIOD)
    return due


def waits(buffers: Buffers, due: dict[int, float]) -> list[float]:
    """How long each frame took to reach a second machine, by whichever buffer was first."""
    until(lambda: all(any(frame in buffer.copied_at for buffer in buffers.all) for frame in due), 60)
    return sorted(min(buffer.copied_at.get(frame, float("inf")) for buffer in buffers.all) - at for frame, at in due.items())


@keeping_senders
@pytest.mark.parametrize(("part", "share"), [("intake", 0.3), ("intake", 0.03), ("uplink", 0.3), ("uplink", 0.01)])
def test_a_slow_buffer_holds_up_no_stream(buffers: Buffers, readout: Readout, part: str, share: float) -> None:
    readout.send_to(buffers.own)
    getattr(buffers.own, part).rate = share * RATE
    took = waits(buffers, stream(readout, 10))
    # Only the frames that were uploading stay with the slow buffer, since an upload that moves is not broken off.
    assert took[-5 if part == "intake" else -1] < 7
    readout.ends()
    assert buffers.own.frames | buffers.standby.frames == readout.sent


def uses_them_all(buffers: Buffers, readout: Readout, part: str) -> None:
    buffers.connection["standbys"]["s000"].append(buffers.other.url)
    readout.send_to(buffers.own)
    for buffer in buffers.all:
        getattr(buffer, part).rate = 0.45 * RATE
    assert waits(buffers, stream(readout, 20))[-1] < 12  # one buffer alone would take 24 s
    readout.ends()
    assert all(len(buffer.frames) > len(readout.sent) / 6 for buffer in buffers.all)


@keeping_senders
def test_a_stream_that_no_one_buffer_can_pass_on_uses_them_all(buffers: Buffers, readout: Readout) -> None:
    uses_them_all(buffers, readout, "uplink")


@test_senders.played_by(["c++", "python", "command"])  # the Go program uploads one frame at a time, and the command is its Sender
def test_a_stream_that_no_one_buffer_can_read_uses_them_all(buffers: Buffers, readout: Readout) -> None:
    uses_them_all(buffers, readout, "intake")


@keeping_senders
def test_buffers_that_keep_up_leave_a_stream_at_home(buffers: Buffers, readout: Readout) -> None:
    for buffer in buffers.all:
        buffer.intake.rate, buffer.uplink.rate, buffer.delay = 3 * RATE, 1.5 * RATE, 0.5
    readout.send_to(buffers.own)
    stream(readout, 5)
    readout.ends()
    assert not buffers.standby.offers and not buffers.standby.questions


@keeping_senders
def test_a_stream_comes_home_once_its_buffer_is_quick_again(buffers: Buffers, readout: Readout) -> None:
    readout.send_to(buffers.own)
    buffers.own.delay = 3
    stream(readout, 4)
    assert buffers.standby.frames
    buffers.own.delay = 0
    until(lambda: stream(readout, 1).keys() <= buffers.own.frames.keys() | {len(readout.sent) - 1}, 40)
    readout.ends()


@keeping_senders
def test_a_standby_that_carries_the_stream_gets_the_late_frames_too(buffers: Buffers, readout: Readout) -> None:
    """Bug 6290. Whenever the slow buffer answers, the standby has frames that it has not been asked about."""

    def send_meanwhile() -> None:
        readout.send(size=SIZE)
        time.sleep(1)

    buffers.own.uplink.rate = 0.001 * RATE
    readout.send_to(buffers.own, size=SIZE)
    time.sleep(1.2)
    (second,) = readout.send(size=SIZE)
    until(lambda: 0 in buffers.standby.frames, 30)  # so the stream has left, and the second frame is not yet late
    asked, buffers.own.on_question = len(buffers.own.questions), send_meanwhile
    until(lambda: second in buffers.standby.frames or len(buffers.own.questions) > asked + 5, 60)
    assert second in buffers.standby.frames
