"""Sends 50 MB frames at 150 MB/s for 18 s, kills the buffer for 3 s of that, and reads every frame back from both sites.

    PYTHONPATH=python/tests python/.venv/bin/python cpp/tests/full_rate.py BUTTERFLY-BINARY READOUT-BINARY

It needs 10 GB in $TMPDIR, so CI does not run it. docs/readout.md has its figures.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import xxhash
from cluster import Cluster

FRAME_BYTES, PERIOD_MS, KILL_AT, DOWN_FOR, SECONDS = 50_000_000, 333, 6, 3, 18


def halcyon_buffers(config):
    for node in config["nodes"]:
        if node["role"] == "buffer":
            node["capacity"] = "13.5GB"  # 90 seconds


with tempfile.TemporaryDirectory() as directory:
    cluster = Cluster(sys.argv[1], Path(directory))
    try:
        cluster.start("cksum")
        cluster.reconfigure(halcyon_buffers)
        cluster.client().start_run(1)
        buffer = [node for node in cluster.nodes(role="buffer") if node["addr"] in cluster.info["streams"]["s000"]]
        command = [sys.argv[2], cluster.connect, "1", "s000", str(FRAME_BYTES), str(PERIOD_MS)]
        readout = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        time.sleep(KILL_AT)
        cluster.kill(buffer)
        time.sleep(DOWN_FOR)
        cluster.restart(buffer)
        time.sleep(SECONDS - KILL_AT - DOWN_FOR)
        readout.send_signal(signal.SIGINT)
        _, _, usage = os.wait4(readout.pid, 0)
        frames = sorted((int(n), outcome, checksum, float(wait)) for n, outcome, checksum, wait in map(str.split, readout.stdout))
        assert [frame[:2] for frame in frames] == [(n, "durable") for n in range(len(frames))]

        cluster.client().end_run(1, len(frames))
        cluster.command("wait", 1)
        cluster.command("verify", 1)
        for site in cluster.info["sites"]:
            client = cluster.client(site=site)
            assert all(xxhash.xxh3_128_hexdigest(client.get(1, "s000", n)) == checksum for n, _, checksum, _ in frames)

        gigabytes = len(frames) * FRAME_BYTES / 1e9
        print(f"{len(frames)} frames, {gigabytes:.2f} GB, all durable and read back; {len(readout.stderr.readlines())} attempts failed")
        print("seconds from close to durable:", *(f"{wait:.1f}" for *_, wait in frames))
        print(f"the readout: {(usage.ru_utime + usage.ru_stime) / gigabytes:.1f} CPU s/GB, {usage.ru_maxrss * 1024 / 1e6:.0f} MB at most")
    finally:
        cluster.stop()
