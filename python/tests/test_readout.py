"""The C++ sender in cpp/, against a real cluster."""

import os
import shutil
import signal
import subprocess

import pytest
import xxhash
from cluster import REPOSITORY


@pytest.fixture(scope="module")
def build(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cpp")
    configure = ["cmake", "-S", REPOSITORY / "cpp", "-B", directory, "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-Wall -Wextra -Werror"]
    if not shutil.which("cmake") or subprocess.run(configure).returncode != 0:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)("the C++ sender needs the packages that docs/readout.md lists")
    subprocess.run(["cmake", "--build", directory], check=True)
    return directory


def test_every_frame_becomes_durable_through_a_buffers_restart(build, own_cluster):
    client = own_cluster.client()
    [buffer] = [node for node in own_cluster.nodes(role="buffer") if node["addr"] in own_cluster.info["streams"]["s000"]]
    command = [build / "readout", own_cluster.connect, "1", "s000", "200000", "100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as readout:
        try:
            lines = [readout.stdout.readline() for _ in range(3)]
            own_cluster.kill([buffer])
            retried = set()
            while len(retried) < 4:  # one for each connection, so that further frames wait in memory
                retried.add(readout.stderr.readline().removeprefix("sending frame ").partition(" again")[0])
                assert "" not in retried, "the readout has ended"
            own_cluster.restart([buffer])
            lines += [readout.stdout.readline() for _ in range(10)]
            readout.send_signal(signal.SIGINT)
            lines += readout.stdout.readlines()
            assert readout.wait() == 0
        finally:
            readout.kill()

    outcomes = sorted((int(number), outcome, checksum) for number, outcome, checksum, _ in map(str.split, lines))
    assert outcomes == [(n, "durable", xxhash.xxh3_128_hexdigest(client.get(1, "s000", n))) for n in range(len(outcomes))]
    assert retried <= {str(n) for n in range(len(outcomes))}


def test_each_outcome(build, own_cluster):
    def shrink(config):
        for node in config["nodes"]:
            if "s000" in node.get("streams", []):
                node["capacity"], node["dir"] = "2.5MB", node["dir"] + "-empty"

    own_cluster.reconfigure(shrink)
    own_cluster.kill(own_cluster.nodes(role="store"))
    subprocess.run([build / "outcomes", own_cluster.connect], check=True)
