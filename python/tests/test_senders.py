"""One suite of cases for every sender, against stand-in buffers. test_readout.py has the real ones."""

import json
import os
import re
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from inspect import Signature, signature
from pathlib import Path

import pytest
from cluster import REPOSITORY, until
from stand_in import Buffer

import butterfly

KEEPING = ["c++", "go", "python", "command"]
# The calls that return once a frame is durable, and keep nothing.
PLAIN = ["go-plain", "python-plain"]


@pytest.fixture(scope="module")
def certificate(tmp_path_factory):
    return new_certificate(tmp_path_factory.mktemp("tls") / "ca.pem", "buffer")


def new_certificate(path: Path, name: str) -> Path:
    request = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
    request += " -addext subjectAltName=IP:127.0.0.1,DNS:slow.invalid"
    subprocess.run([*request.split(), "-out", path, "-keyout", path.with_suffix(".key")], check=True)
    return path


@pytest.fixture(scope="module")
def commands(binary, build, tmp_path_factory):
    """Each sender's command, given its connection file and its memory."""
    go, python = tmp_path_factory.mktemp("go") / "records", [sys.executable, Path(__file__).with_name("records.py")]
    subprocess.run(["go", "build", "-o", go, "./client/testdata/records"], cwd=REPOSITORY, check=True)
    return {
        "c++": lambda file, memory: [build / "records", file, memory],
        "go": lambda file, memory: [go, file, memory],
        "python": lambda file, memory: [*python, file, memory],
        "command": lambda file, _: [binary, "send", "1", "s000", "--records", "--connect", file],
        "go-plain": lambda file, _: [go, file, "plain"],
        "python-plain": lambda file, _: [*python, file, "plain"],
    }


class Buffers:
    """The stream's own buffer, its standby, and another stream's."""

    def __init__(self, certificate, file):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, certificate.with_suffix(".key"))
        self.all = self.own, self.standby, self.other = Buffer(tls), Buffer(tls), Buffer(tls)
        streams, standbys = {"s000": self.own.url, "s001": self.other.url}, {"s000": [self.standby.url]}
        self.connection = {"ca": str(certificate), "token": "secret", "sites": {}, "streams": streams, "standbys": standbys}
        self._file = file

    def revoke(self, buffer: Buffer) -> None:
        """Gives a buffer a certificate of its own, which a keeper calls revoked."""
        path = new_certificate(self._file.with_suffix(".pem"), "revoked")
        buffer.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        buffer.tls.load_cert_chain(path, path.with_suffix(".key"))
        self.other.revoked = path.read_text()
        path.write_text(self.other.revoked + Path(self.connection["ca"]).read_text())
        self.connection |= {"ca": str(path), "sites": {"corbel": [self.other.url]}}

    def file(self):
        self._file.write_text(json.dumps(self.connection))
        return self._file

    def close(self):
        for buffer in self.all:
            buffer.stop()


@pytest.fixture
def buffers(certificate, tmp_path):
    with closing(Buffers(certificate, tmp_path / "connect.json")) as made:
        yield made


class Readout:
    """A sender's process, which starts with the first frame."""

    def __init__(self, command, buffers):
        self.memory, self.sent, self.process, self._command, self._buffers = 1 << 30, {}, None, command, buffers
        self.extent = {}  # the ends that its user states
        self.note = None  # an attribute of every frame

    def send(self, count=1, size=1000):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        if not self.process:
            command = self._command(self._buffers.file(), str(self.memory))
            command += [f"--extent-{end}={n}" for end, n in self.extent.items() if "--records" in command]
            told = {f"EXTENT_{end.upper()}": str(n) for end, n in self.extent.items()}
            if self.note:
                told["NOTE"] = self.note
                command += [f"--attribute=note={self.note}"] * ("--records" in command)
            self.process = subprocess.Popen(command, env=os.environ | told, **pipes)
        frames = {len(self.sent) + i: os.urandom(size) for i in range(count)}
        self.sent |= frames
        for data in frames.values():
            self.process.stdin.write(size.to_bytes(4) + data)
        self.process.stdin.flush()
        return frames

    def send_to(self, buffer, count=1, size=1000):
        """Sends frames, waits until a buffer has them, and gives the seconds that this took."""
        began, frames = time.monotonic(), self.send(count, size)
        until(lambda: frames.items() <= buffer.frames.copy().items(), 30)
        return time.monotonic() - began

    def ends(self, complaining=None, within=25):
        output = self.process.communicate(timeout=within)[0].decode()
        assert (self.process.returncode != 0) == bool(complaining) and re.search(complaining or "", output), output

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()


def played_by(kinds):
    """Makes a test that plays a case with each of these senders. Cases mostly wait, so all play at once."""

    def make_test(case):
        def test(certificate, commands, tmp_path, **parameters):
            def play(kind):
                with closing(Buffers(certificate, tmp_path / kind)) as buffers, closing(Readout(commands[kind], buffers)) as readout:
                    case(buffers, readout, **parameters)

            with ThreadPoolExecutor(len(kinds)) as pool:
                plays = {kind: pool.submit(play, kind) for kind in kinds}
            if failed := [kind for kind in kinds if plays[kind].exception()]:
                raise AssertionError(f"it fails for {failed}") from plays[failed[0]].exception()

        # pytest goes by the signature: the fixtures above, and the case's own parameters.
        test.__signature__ = Signature([*list(signature(test).parameters.values())[:3], *list(signature(case).parameters.values())[2:]])
        test.pytestmark = getattr(case, "pytestmark", [])
        return test

    return make_test


every_sender, keeping_senders = played_by(KEEPING + PLAIN), played_by(KEEPING)


@every_sender
@pytest.mark.parametrize("mood", ["dead", "full", "draining", "moved", 500, 410, 401])
def test_it_turns_to_the_standby(buffers, readout, mood):
    readout.send_to(buffers.own)
    buffers.own.mood = mood
    assert readout.send_to(buffers.standby, 5) < 5
    readout.ends()
    assert not buffers.own.refused


@every_sender
def test_it_leaves_a_hung_buffer_and_comes_back(buffers, readout):
    readout.send_to(buffers.own)
    buffers.own.mood = "hung"
    assert readout.send_to(buffers.standby, 40) < 5  # so only the first frames have waited for it
    buffers.own.mood = "well"
    until(lambda: readout.send() and len(buffers.own.frames) > 2, 30)
    readout.send_to(buffers.own, 5)
    readout.ends()
    assert buffers.own.frames | buffers.standby.frames == readout.sent


@every_sender
def test_it_leaves_a_buffer_that_hangs_in_an_upload(buffers, readout):
    readout.send_to(buffers.own)
    buffers.own.mood = "hung"
    assert readout.send_to(buffers.standby, size=10_000_000) < 5
    readout.ends()


@keeping_senders
def test_a_slow_buffer_is_not_left(buffers, readout):
    buffers.own.mood = "slow"
    readout.send_to(buffers.own, size=6_000_000)
    readout.ends()
    assert len(buffers.own.offers) == 1 and not buffers.standby.offers


@keeping_senders
def test_buffers_that_are_all_sluggish_get_the_frame(buffers, readout):
    buffers.own.mood = buffers.standby.mood = "sluggish"
    readout.send()
    readout.ends()
    assert buffers.own.frames == readout.sent


@every_sender
def test_it_waits_for_room_when_all_are_full(buffers, readout):
    buffers.own.mood, buffers.standby.mood = "crowded", "full"
    readout.send_to(buffers.own)
    assert float(buffers.own.offers[-1][1]["wait"].removesuffix("s")) == 30
    buffers.own.mood = "full"
    readout.send()
    readout.ends(complaining="(?i)refused")
    assert (buffers.own.refused, buffers.standby.refused) == ({1}, set())


@every_sender
@pytest.mark.parametrize("status", [409, 413])
def test_a_rejected_frame_goes_to_no_standby(buffers, readout, status):
    buffers.own.mood = status
    readout.send()
    readout.ends(complaining=str(status))
    assert not buffers.standby.offers


@every_sender
def test_a_wrong_token_fails_although_the_standby_is_dead(buffers, readout):
    buffers.own.mood, buffers.standby.mood = 401, "dead"
    readout.send()
    readout.ends(complaining="401")


@keeping_senders
@pytest.mark.parametrize("fate", ["dead", "hung", "wiped"])
def test_it_sends_again_what_only_one_buffer_had(buffers, readout, fate):
    readout.send_to(buffers.own)
    until(lambda: {0} in buffers.own.questions, 30)  # frame 0 is copied
    buffers.own.mood = "alone"
    readout.send_to(buffers.own, 3)
    until(lambda: {1, 2, 3} in buffers.own.questions, 30)
    if fate == "wiped":
        buffers.own.frames = {}
    else:
        buffers.own.mood = fate
    readout.ends()  # no further frame shows it what has happened
    assert (buffers.own if fate == "wiped" else buffers.standby).frames == {n: readout.sent[n] for n in (1, 2, 3)}


@keeping_senders
def test_a_frame_that_cannot_be_sent_again_holds_up_no_other(buffers, readout):
    buffers.own.mood, buffers.standby.refused = "alone", {0}
    for asked in ({0}, {0, 1}):
        readout.send_to(buffers.own)
        until(lambda asked=asked: asked in buffers.own.questions, 30)
    buffers.own.mood = "dead"
    until(lambda: buffers.standby.frames, 25)
    buffers.own.mood = "alone"  # only it can vouch for frame 0
    readout.ends()
    assert buffers.standby.frames == {1: readout.sent[1]}


@keeping_senders
def test_a_lost_frame_that_no_buffer_takes_again_is_reported(buffers, readout):
    buffers.own.mood = "alone"
    readout.send_to(buffers.own)
    until(lambda: buffers.own.questions, 30)
    vars(buffers.own).update(frames={}, mood=409)
    readout.ends(complaining="no buffer took it again")


@keeping_senders
def test_an_outage_of_both_sites_holds_nothing_back(buffers, readout):
    buffers.own.mood, readout.memory = "alone", 4000
    readout.send_to(buffers.own)
    assert readout.send_to(buffers.own, 100) < 10  # to wait for each copy until it is overdue would take 50 s
    readout.ends()
    assert len(buffers.own.offers) == 101 and not buffers.standby.offers


@every_sender
def test_it_follows_a_new_map(buffers, readout):
    readout.send_to(buffers.own)
    buffers.own.map = buffers.other.map = [buffers.other, buffers.own]
    until(lambda: readout.send() and buffers.other.frames, 30)
    readout.send_to(buffers.other, 5)
    readout.ends()


@every_sender
def test_an_old_connection_file_learns_of_the_standby(buffers, readout):
    del buffers.connection["standbys"]
    buffers.own.map = [buffers.own, buffers.standby]
    readout.send_to(buffers.own, 2)
    buffers.own.mood = "dead"
    readout.send_to(buffers.standby)
    readout.ends()


@every_sender
def test_an_old_connection_file_does_so_though_its_buffer_never_answered(buffers, readout):
    del buffers.connection["standbys"]
    buffers.own.mood, buffers.other.map = "hung", [buffers.own, buffers.standby]
    assert readout.send_to(buffers.standby) < 10
    readout.ends()


@every_sender
@pytest.mark.parametrize("moved", [False, True])
def test_it_leaves_a_revoked_buffer(buffers: Buffers, readout: Readout, moved: bool) -> None:
    """Bug 3747."""
    buffers.revoke(buffers.own)
    if moved:
        del buffers.connection["standbys"]
        buffers.other.map = [buffers.other]
    for _ in range(3):
        readout.send_to(buffers.other if moved else buffers.standby)
    readout.ends()


@every_sender
def test_a_revoked_standby_is_the_last_resort(buffers: Buffers, readout: Readout) -> None:
    buffers.revoke(buffers.standby)
    buffers.own.mood = "crowded"
    readout.send_to(buffers.own)
    buffers.own.mood = 500
    readout.send_to(buffers.standby)
    readout.ends(complaining="revoked")


def test_it_outwaits_a_slow_lookup(commands: dict, buffers: Buffers, tmp_path: Path) -> None:
    """Bug 2311. Go looks names up by itself, and has a test in its package."""
    shim = tmp_path / "slow_name_server.so"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, REPOSITORY / "cpp/tests/slow_name_server.cpp", "-ldl"], check=True)
    buffers.connection |= {"streams": {"s000": buffers.own.url.replace("127.0.0.1", "slow.invalid")}, "standbys": {}}
    for kind in ("c++", "python"):
        command, record = commands[kind](buffers.file(), "1000"), len(kind).to_bytes(4) + kind.encode()
        subprocess.run(command, input=record, env=os.environ | {"LD_PRELOAD": str(shim)}, timeout=60, check=True)
        assert buffers.own.frames == {0: kind.encode()}


def test_cpp_keeps_its_ca_in_another_directory(commands: dict, buffers: Buffers, tmp_path: Path) -> None:
    """Bug 2406."""
    (tmp_path / "ca.pem").symlink_to(buffers.connection["ca"])
    buffers.connection["ca"] = "ca.pem"
    subprocess.run([*commands["c++"](buffers.file().name, "1000"), "/"], input=bytes(4), cwd=tmp_path, timeout=60, check=True)
    assert buffers.own.frames == {0: b""}


def test_a_new_client_waits_for_a_token_that_has_worked(buffers: Buffers) -> None:
    """Bug 2612."""
    del buffers.connection["standbys"]
    butterfly.Client(file := buffers.file()).send(1, "s000", 0, b"first")
    buffers.own.mood = 401
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(butterfly.Client(file).send, 1, "s000", 1, b"second")
        until(lambda: len(buffers.own.offers) > 2 or sent.done())
        buffers.own.mood = "well"
        sent.result()
    assert buffers.own.frames == {0: b"first", 1: b"second"}


def test_pythons_sender_never_blocks_and_drops_nothing(buffers):
    buffers.own.mood = buffers.standby.mood = "dead"
    with butterfly.Client(buffers.file(), patience=0).sender("s000", memory=3) as sender:
        reused = bytearray(1)
        for reused[0] in range(3):
            sender.send(1, reused[0], reused)
        with pytest.raises(butterfly.QueueFullError):
            sender.send(1, 3, b"3")
        until(lambda: len(buffers.standby.offers) > 6)
        buffers.standby.mood = "well"
    assert buffers.standby.frames == {n: bytes([n]) for n in range(3)}


def test_pythons_sender_hands_back_what_it_could_not_send(buffers):
    buffers.own.mood = buffers.standby.mood = "dead"
    sender = butterfly.Client(buffers.file()).sender("s000", connections=1)
    for frame in range(3):
        sender.send(1, frame, b"bytes")
    with pytest.raises(butterfly.UnsentError) as failure:
        sender.close()
    assert [(unsent.frame, unsent.data) for unsent in failure.value.frames] == [(n, b"bytes") for n in range(3)]


def test_pythons_sender_is_flushed_when_its_script_ends(buffers):
    script = "import butterfly, sys; butterfly.Client(sys.argv[1]).sender('s000').send(1, 0, b'last')"
    subprocess.run([sys.executable, "-c", script, buffers.file()], check=True)
    assert buffers.own.frames == {0: b"last"}


def test_pythons_sender_is_flushed_when_a_child_of_multiprocessing_ends(buffers: Buffers) -> None:
    readout = "lambda: butterfly.Client(sys.argv[1]).sender('s000').send(1, 0, b'last')"
    script = f"import butterfly, multiprocessing, sys; multiprocessing.get_context('fork').Process(target={readout}).start()"
    subprocess.run([sys.executable, "-c", script, buffers.file()], check=True)
    assert buffers.own.frames == {0: b"last"}
