"""More cases for every sender: a frame leaves one only on a buffer's word that it is copied, or the flush says otherwise."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest
import test_senders
from cluster import until
from stand_in import Buffer
from test_senders import Buffers, Readout, every_sender, keeping_senders

import butterfly

certificate, commands, buffers = test_senders.certificate, test_senders.commands, test_senders.buffers
# `send` is the Go sender with a memory that cannot be made small.
small_senders = test_senders.played_by(["c++", "go", "python"])


def await_questions(buffer: Buffer, count: int) -> None:
    before = len(buffer.questions)
    until(lambda: len(buffer.questions) >= before + count)


@small_senders
def test_it_forgets_nothing_while_the_sites_are_taking_frames(buffers: Buffers, readout: Readout) -> None:
    """Bug 2001. A quick standby would relieve the sender, so there is none."""
    del buffers.connection["standbys"]
    buffers.own.mood, readout.memory = "busy", 4000
    readout.send(12)
    await_questions(buffers.own, 100)  # which take more than two seconds
    assert len(buffers.own.frames) <= 5
    vars(buffers.own).update(frames={}, mood="well")
    readout.ends()
    assert buffers.own.frames == readout.sent


@small_senders
def test_it_forgets_no_frame_that_it_knows_to_be_lost(buffers: Buffers, readout: Readout) -> None:
    """Bug 2001. The buffer has room for new frames, which may wait, and none for those that are sent again."""
    del buffers.connection["standbys"]
    buffers.own.mood, readout.memory = "alone", 4000
    readout.send_to(buffers.own, 4)
    until(lambda: {0, 1, 2, 3} in buffers.own.questions)
    vars(buffers.own).update(frames={}, mood="crowded")
    await_questions(buffers.own, 3)
    readout.send(4)
    await_questions(buffers.own, 2)
    buffers.own.mood = "well"
    readout.ends()
    assert buffers.own.frames == readout.sent


@small_senders
def test_a_flush_tells_of_lost_frames_that_were_forgotten_in_an_outage(buffers: Buffers, readout: Readout) -> None:
    del buffers.connection["standbys"]
    buffers.own.mood, readout.memory = "alone", 4000
    readout.send_to(buffers.own, 12)
    until(lambda: set(range(12)) in buffers.own.questions)
    vars(buffers.own).update(frames={}, mood="well")
    readout.ends(complaining="forgotten in an outage")


@small_senders
def test_after_an_outage_it_goes_on_only_while_the_sites_gain(buffers: Buffers, readout: Readout) -> None:
    del buffers.connection["standbys"]
    buffers.own.mood, readout.memory = "alone", 4000
    readout.send_to(buffers.own, 12)
    until(lambda: buffers.own.questions.count(set(range(12))) > 1)
    vars(buffers.own).update(mood="busy", copied=set(range(6)))
    await_questions(buffers.own, 3)
    readout.send_to(buffers.own, 8)
    readout.send(20)
    await_questions(buffers.own, 20)
    assert len(buffers.own.frames) <= 6 + 12 + 2 * 4 + 1  # the copied, the backlog, two memories, and one in the hand
    buffers.own.mood = "well"
    readout.ends()


@small_senders
def test_it_goes_on_while_the_sites_copy_an_outages_frames(buffers: Buffers, readout: Readout) -> None:
    """Bug 3326."""
    del buffers.connection["standbys"]
    buffers.own.mood, readout.memory = "owed", 4000
    readout.send_to(buffers.own, 20)
    buffers.own.mood = "well"
    readout.ends()


@keeping_senders
def test_a_flush_fails_for_a_frame_whose_buffer_stays_silent(buffers: Buffers, readout: Readout) -> None:
    """Bug 2002."""
    del buffers.connection["standbys"]
    buffers.own.mood = "alone"
    readout.send_to(buffers.own)
    until(lambda: {0} in buffers.own.questions)
    buffers.own.mood = "dead"
    readout.ends(complaining="does not say that it still has it", within=90)


@keeping_senders
@pytest.mark.parametrize("status", [401, 502])
def test_a_flush_waits_for_the_buffers_word(buffers: Buffers, readout: Readout, status: int) -> None:
    """Bug 2002."""
    buffers.own.mood, buffers.standby.mood = "alone", "full"
    readout.send_to(buffers.own)
    until(lambda: {0} in buffers.own.questions)
    vars(buffers.own).update(frames={}, question_status=status, mood="well")
    threading.Timer(3.5, lambda: vars(buffers.own).update(question_status=200)).start()
    readout.ends()
    assert buffers.own.frames == readout.sent


@every_sender
def test_an_upload_that_moves_is_not_broken_off(buffers: Buffers, readout: Readout) -> None:
    """Bug 2402. No socket's buffer holds the frame."""
    buffers.own.mood = "trickling"
    readout.send(size=20_000_000)
    readout.ends()
    assert buffers.own.frames == readout.sent


@keeping_senders
def test_a_rescue_that_moves_is_not_broken_off(buffers: Buffers, readout: Readout) -> None:
    """Bug 2003."""
    buffers.own.mood, buffers.standby.mood = "alone", "dead"
    readout.send_to(buffers.own, size=20_000_000)
    until(lambda: {0} in buffers.own.questions)
    buffers.standby.mood, buffers.own.mood = "trickling", "dead"
    readout.ends()
    assert buffers.standby.frames == readout.sent


@keeping_senders
def test_a_buffer_without_its_disk_is_given_the_frames_that_it_has_lost(buffers: Buffers, readout: Readout) -> None:
    """Bug 3321."""
    buffers.own.mood, buffers.standby.mood = "alone", "dead"
    readout.send_to(buffers.own)
    until(lambda: {0} in buffers.own.questions)
    vars(buffers.own).update(frames={}, mood="diskless")
    readout.ends()
    assert buffers.own.frames == readout.sent


@every_sender
def test_a_proxys_503_is_no_refusal(buffers: Buffers, readout: Readout) -> None:
    """Bug 2210."""
    del buffers.connection["standbys"]
    buffers.own.mood = "proxied"
    readout.send()
    readout.ends()
    assert buffers.own.frames == readout.sent


def script(buffers: Buffers, text: str, *arguments: Path) -> subprocess.CompletedProcess[str]:
    start = "import atexit, butterfly, multiprocessing, sys\nclient = butterfly.Client(sys.argv[1], patience=1)\n"
    return subprocess.run([sys.executable, "-c", start + text, buffers.file(), *arguments], capture_output=True, text=True)


def test_a_script_that_ends_with_unsent_frames_fails_and_tidies_up(buffers: Buffers, tmp_path: Path) -> None:
    """Bug 2209."""
    buffers.own.mood = buffers.standby.mood = 403
    text = "log = open(sys.argv[2], 'w'); atexit.register(log.write, 'tidied'); client.sender('s000').send(1, 0, b'last')"
    ran = script(buffers, text, tmp_path / "log")
    assert (ran.returncode, (tmp_path / "log").read_text()) == (1, "tidied") and "1 frames were not sent" in ran.stderr


def test_a_child_that_ends_with_unsent_frames_fails(buffers: Buffers) -> None:
    buffers.own.mood = buffers.standby.mood = 403
    child = "multiprocessing.get_context('fork').Process(target=lambda: client.sender('s000').send(1, 0, b'last'))"
    assert script(buffers, f"child = {child}; child.start(); child.join(); print(child.exitcode)").stdout == "1\n"


POOL = """
def send():
    {}.send(1, 0, b'last')
with multiprocessing.get_context('fork').Pool(1) as pool:
    pool.apply(send)
"""


def test_a_pools_child_sends_its_queue_before_it_is_terminated(buffers: Buffers) -> None:
    """Bug 1367."""
    buffers.own.mood = "hung"
    assert script(buffers, POOL.format("butterfly.Client(sys.argv[1]).sender('s000')")).returncode == 0
    assert buffers.standby.frames == {0: b"last"}


def test_a_terminated_child_does_not_wait_for_ever(buffers: Buffers) -> None:
    buffers.own.mood = buffers.standby.mood = "dead"
    assert "1 frames were not sent" in script(buffers, POOL.format("client.sender('s000')")).stderr


def test_a_terminated_child_sends_the_queue_of_another_threads_sender(buffers: Buffers) -> None:
    buffers.own.mood = "hung"
    script(buffers, POOL.format("multiprocessing.pool.ThreadPool(1).apply(client.sender, ['s000'])"))
    assert buffers.standby.frames == {0: b"last"}


def test_a_readout_that_cannot_wait_is_handed_lost_frames_to_make_room(buffers: Buffers) -> None:
    buffers.own.mood, buffers.standby.mood, back = "busy", "dead", []
    with butterfly.Client(buffers.file()).sender("s000", memory=4, on_unsent=back.append) as sender:
        sender.send(1, 0, b"lost")
        await_questions(buffers.own, 1)
        vars(buffers.own).update(frames={}, mood="crowded")
        await_questions(buffers.own, 3)
        sender.send(1, 1, b"next")
    assert [(unsent.frame, unsent.data) for unsent in back] == [(0, b"lost")] and buffers.own.frames == {1: b"next"}


def test_pythons_sender_hands_back_a_frame_for_which_no_buffer_vouches(buffers: Buffers) -> None:
    buffers.own.mood, buffers.standby.mood, data = "busy", "dead", os.urandom(10)
    with butterfly.Client(buffers.file(), patience=0).sender("s000", memory=10) as sender:
        sender.send(1, 0, data)
        await_questions(buffers.own, 1)
        with pytest.raises(butterfly.QueueFullError):
            sender.send(1, 1, data)
        buffers.own.mood = "dead"
        with pytest.raises(butterfly.UnsentError) as failure:
            sender.flush()
    assert [(unsent.frame, unsent.data) for unsent in failure.value.frames] == [(0, data)]


@every_sender
def test_a_standby_without_its_disk_relays_a_dead_buffers_frames(buffers: Buffers, readout: Readout) -> None:
    """Bug 3483."""
    buffers.own.mood, buffers.standby.mood = "dead", "diskless"
    readout.send()
    until(lambda: buffers.standby.frames == readout.sent)
    readout.ends()
