"""More cases for every sender: it states the ends of its stream that its user gives, and no others."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
import test_senders
from cluster import REPOSITORY, until
from stand_in import Buffer
from test_senders import Buffers, Readout, keeping_senders

certificate, commands, buffers = test_senders.certificate, test_senders.commands, test_senders.buffers
PATH = "/v1/runs/1/streams/s000/extent?once=true"


def keeper_of(buffers: Buffers, status: int = 200) -> Buffer:
    buffers.connection["sites"], buffers.other.extent_status = {"corbel": [buffers.other.url]}, status
    return buffers.other


@keeping_senders
@pytest.mark.parametrize("extent", [{}, {"from": 0}, {"to": 3}, {"from": 0, "to": 3}])
def test_it_states_what_its_user_says_and_no_more(buffers: Buffers, readout: Readout, extent: dict[str, int]) -> None:
    keeper, readout.extent = keeper_of(buffers), extent
    readout.send_to(buffers.own, 3)
    readout.ends()
    assert keeper.extents == [(PATH, extent)] * bool(extent)


@keeping_senders
def test_a_signal_states_no_end(buffers: Buffers, readout: Readout) -> None:
    keeper, readout.extent = keeper_of(buffers), {"from": 0}
    readout.send_to(buffers.own, 3)
    until(lambda: keeper.extents)
    readout.process.send_signal(signal.SIGTERM)
    readout.process.communicate(timeout=25)
    assert keeper.extents == [(PATH, {"from": 0})]


@keeping_senders
def test_no_frame_waits_for_an_extent(buffers: Buffers, readout: Readout) -> None:
    keeper, readout.extent = keeper_of(buffers, 503), {"from": 0}
    readout.send_to(buffers.own, 3)
    until(lambda: len(keeper.extents) > 2)
    readout.send_to(buffers.own, 3)
    keeper.extent_status = 200
    readout.ends()


@keeping_senders
def test_a_refused_extent_fails_the_flush_and_costs_no_frame(buffers: Buffers, readout: Readout) -> None:
    keeper, readout.extent = keeper_of(buffers, 409), {"to": 3}
    readout.send(3)
    readout.ends(complaining="extent of s000 in run 1 has not been stated")
    assert buffers.own.frames == readout.sent and len(keeper.extents) == 1


def test_cpp_ends_while_a_keepers_name_is_being_looked_up(commands: dict, buffers: Buffers, tmp_path: Path) -> None:
    """Bug 4127."""
    shim = tmp_path / "silent_name_server.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, REPOSITORY / "cpp/tests/silent_name_server.cpp", "-ldl"], check=True)
    buffers.connection["sites"] = {"dark": ["https://dark.invalid:7000"]}
    subprocess.run(
        commands["c++"](buffers.file(), "1000"), input=bytes(4), env=os.environ | {"LD_PRELOAD": str(shim)}, timeout=20, check=True
    )
    assert buffers.own.frames == {0: b""}
