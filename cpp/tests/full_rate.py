"""Sends 50 MB frames at 150 MB/s through a kill, a pause and a wipe of the stream's buffer, and reads every frame back from both sites.

    PYTHONPATH=python/tests python/.venv/bin/python cpp/tests/full_rate.py BUTTERFLY-BINARY READOUT-BINARY

It needs 5 GB in $TMPDIR, so CI runs only a small form of it, in python/tests/test_readout.py.
journal/clients-in-detail.md has its figures.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import xxhash
from cluster import Cluster

FRAME_BYTES, PERIOD_MS, FRAMES_BEFORE, DOWN_FOR, SECONDS_AFTER = 50_000_000, 333, 6, 4, 4


def halcyon_buffers(config):
    for node in config["nodes"]:
        if node["role"] == "buffer":
            node["capacity"] = "13.5GB"  # 90 seconds


def play(cluster, fault):
    cluster.client().start_run(1)
    buffer = [node for node in cluster.nodes(role="buffer") if node["addr"] in cluster.info["streams"]["s000"]]
    command = [sys.argv[2], cluster.connect, "1", "s000", str(FRAME_BYTES), str(PERIOD_MS)]
    readout = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    # The fault comes just as a frame is acknowledged, before a site can have it.
    lines = [readout.stdout.readline() for _ in range(FRAMES_BEFORE)]
    cluster.pause(buffer) if fault == "pause" else cluster.kill(buffer)
    if fault == "wipe":
        shutil.rmtree(buffer[0]["dir"])
        os.mkdir(buffer[0]["dir"])
    time.sleep(DOWN_FOR)
    cluster.resume() if fault == "pause" else cluster.restart(buffer)
    time.sleep(SECONDS_AFTER)
    readout.send_signal(signal.SIGINT)
    _, _, usage = os.wait4(readout.pid, 0)
    frames = sorted((int(n), outcome, checksum, float(wait)) for n, outcome, checksum, wait in map(str.split, [*lines, *readout.stdout]))
    assert [frame[:2] for frame in frames] == [(n, "durable") for n in range(len(frames))]

    cluster.client().end_run(1, len(frames))
    cluster.command("wait", 1)
    for site in cluster.info["sites"]:
        client = cluster.client(site=site)
        assert all(xxhash.xxh3_128_hexdigest(client.get(1, "s000", n)) == checksum for n, _, checksum, _ in frames)
    cluster.command("verify", 1)

    gigabytes = len(frames) * FRAME_BYTES / 1e9
    print(f"{fault}: {len(frames)} frames, {gigabytes:.2f} GB, all durable and read back")
    print("seconds from close to durable:", *(f"{wait:.1f}" for *_, wait in frames))
    print(f"the readout: {(usage.ru_utime + usage.ru_stime) / gigabytes:.1f} CPU s/GB, {usage.ru_maxrss * 1024 / 1e6:.0f} MB at most")
    assert max(wait for *_, wait in frames) <= 3


for fault in ("kill", "pause", "wipe"):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(sys.argv[1], Path(directory))
        try:
            cluster.start("cksum")
            cluster.reconfigure(halcyon_buffers)
            play(cluster, fault)
        finally:
            cluster.stop()
