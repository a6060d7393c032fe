"""The C++ sender in cpp/, against a real cluster."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading

import pytest
import xxhash
from cluster import REPOSITORY, until
from guides import write_cpp_readout

import butterfly


def test_the_guides_go(own_cluster, tmp_path):
    [example] = re.findall(r"```go\n(.*?)```", (REPOSITORY / "docs/readout.md").read_text(), re.DOTALL)
    (tmp_path / "guide.go").write_text(f"""package main
        import ("context"; "time"; "github.com/halcyon-daq/butterfly/client")
        var running = true
        func readDetector() []byte {{ running = false; return []byte("a") }}
        func writeToLocalDisk(_ uint32, _ []byte, err error) {{ panic(err) }}
        func take(ctx context.Context, c *client.Client, run uint64) error {{ {example.replace("tpc-0", "s000")} }}
        func main() {{
            conn, _ := client.Load("{own_cluster.connect}")
            c, _ := client.New(conn, "")
            if err := take(context.Background(), c, 8); err != nil {{ panic(err) }}
        }}""")
    subprocess.run(["go", "run", tmp_path / "guide.go"], cwd=REPOSITORY, check=True)
    assert own_cluster.client().get(8, "s000", 0) == b"a"


def test_the_guides_cpp(build, own_cluster, tmp_path):
    write_cpp_readout(own_cluster, tmp_path, 9)
    libraries = [build / "libbutterfly_sender.a", "-lcurl", "-lxxhash", "-pthread"]
    subprocess.run(["c++", "-std=c++17", "-I", REPOSITORY / "cpp/include", "guide.cpp", *libraries], cwd=tmp_path, check=True)
    subprocess.run([tmp_path / "a.out"], check=True)
    assert own_cluster.client().get(9, "s000", 0) == b"a"


@pytest.mark.parametrize(("run", "fault"), [(11, "kill"), (12, "pause"), (13, "wipe")])
def test_a_buffers_fault_costs_no_frame(build, own_cluster, run, fault):
    """The small form of cpp/tests/full_rate.py. The stores are paused, so the first frames are only in that buffer."""
    [buffer] = [node for node in own_cluster.nodes(role="buffer") if node["addr"] in own_cluster.info["streams"]["s000"]]
    client, stores = own_cluster.client(), own_cluster.nodes(role="store")
    client.start_run(run)
    own_cluster.pause(stores)
    command = [build / "readout", own_cluster.connect, str(run), "s000", "1000000", "100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as readout:
        try:
            lines = [readout.stdout.readline() for _ in range(3)]
            own_cluster.pause([buffer]) if fault == "pause" else own_cluster.kill([buffer])
            if fault == "wipe":
                shutil.rmtree(buffer["dir"])
                os.mkdir(buffer["dir"])
                own_cluster.restart([buffer])
            lines += [readout.stdout.readline() for _ in range(5)]
            readout.send_signal(signal.SIGINT)
            lines += readout.stdout.readlines()
            assert readout.wait() == 0
            for store in stores:
                os.kill(store["pid"], signal.SIGCONT)

            def are_saved():
                return any(part.stream == "s000" and part.saved_prefix == len(lines) for part in client.catalog(run).streams)

            until(are_saved)
            outcomes = sorted((int(number), outcome, checksum) for number, outcome, checksum, _ in map(str.split, lines))
            assert outcomes == [(n, "durable", xxhash.xxh3_128_hexdigest(client.get(run, "s000", n))) for n in range(len(outcomes))]
        finally:
            readout.kill()
            own_cluster.resume()
            if fault == "kill":
                own_cluster.restart([buffer])


def test_every_frame_becomes_durable_through_a_restart_of_all_buffers(build, own_cluster):
    client, buffers = own_cluster.client(), own_cluster.nodes(role="buffer")
    command = [build / "readout", own_cluster.connect, "1", "s000", "200000", "100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as readout:
        try:
            lines = [readout.stdout.readline() for _ in range(3)]
            own_cluster.kill(buffers)
            retried = set()
            while len(retried) < 4:  # one for each connection, so that further frames wait in memory
                retried.add(readout.stderr.readline().removeprefix("sending frame ").partition(" again")[0])
                assert "" not in retried, "the readout has ended"
            own_cluster.restart(buffers)
            lines += [readout.stdout.readline() for _ in range(10)]
            readout.send_signal(signal.SIGINT)
            lines += readout.stdout.readlines()
            assert readout.wait() == 0
        finally:
            readout.kill()

    outcomes = sorted((int(number), outcome, checksum) for number, outcome, checksum, _ in map(str.split, lines))
    assert outcomes == [(n, "durable", xxhash.xxh3_128_hexdigest(client.get(1, "s000", n))) for n in range(len(outcomes))]
    assert retried <= {str(n) for n in range(len(outcomes))}


def test_no_sender_takes_a_revoked_keys_word_and_none_stops(build, own_cluster):
    """The senders' sockets outlast the revocation and the renewal."""
    buffers = [node["name"] for node in own_cluster.nodes(role="buffer")]  # all, or a standby would take the frames
    client, numbers = own_cluster.client(), itertools.count()

    def python_outcome():
        try:
            client.send(6, "s000", next(numbers), b"a frame")
        except butterfly.RevokedError:
            return "revoked"
        return "durable"

    command = [build / "readout", own_cluster.connect, "5", "s000", "1000", "200"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as readout:

        def both_come_to(outcome):
            until(lambda: python_outcome() == outcome)
            until(lambda: readout.stdout.readline().split()[1] == outcome)

        try:
            both_come_to("durable")
            for buffer in buffers:
                own_cluster.command("revoke", buffer)
            both_come_to("revoked")
            subprocess.run(
                [own_cluster.binary, "init", "--renew", *buffers, "--cluster", own_cluster.directory / "cluster.yaml"], check=True
            )
            both_come_to("durable")
        finally:
            readout.kill()


def test_a_keeper_whose_name_is_looked_up_for_ever_stops_no_frame(build, own_cluster):
    """Bug 883: every five seconds, one more of the four connections waited for that keeper."""
    shim, named = build / "silent_name_server.so", own_cluster.directory / "named.json"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, REPOSITORY / "cpp/tests/silent_name_server.cpp", "-ldl"], check=True)
    named.write_text(json.dumps({**own_cluster.info, "sites": {**own_cluster.info["sites"], "dark": ["https://dark.invalid:7000"]}}))
    command, environment = [build / "readout", named, "7", "s000", "1000", "200"], {**os.environ, "LD_PRELOAD": str(shim)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as readout:
        watchdog = threading.Timer(120, readout.kill)
        watchdog.start()
        try:
            assert [line.split()[1] for line in itertools.islice(readout.stdout, 130)] == 130 * ["durable"]
        finally:
            watchdog.cancel()
            readout.kill()


def test_each_outcome(build, own_cluster):
    def shrink(config):
        config["standbys"] = {"s000": []}
        for node in config["nodes"]:
            if "s000" in node.get("streams", []):
                node["capacity"], node["dir"] = "2.5MB", node["dir"] + "-empty"

    own_cluster.reconfigure(shrink)
    own_cluster.kill(own_cluster.nodes(role="store"))
    subprocess.run([build / "outcomes", own_cluster.connect], check=True)
