"""Frames are taken, and get their results in time, while any one machine has failed.
The nodes have host names, as the manual advises, and resolv.conf lists two name servers.
The first falls silent, so that a lookup takes the usual
5 s and succeeds. Frames then come from `send`, from the C++ example (if it builds) and by
plain PUTs. With `control` the second falls silent."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from field.kit import CONTROL, Named, own_namespaces, play, say
from promises.rig import give_up, must, soon

DEADLINE, FRAMES = 15, 8


def case():
    own_namespaces()
    with Named(buffers=2, streams=3, workers=1, deadline=f"{DEADLINE}s") as c, ThreadPoolExecutor() as pool:

        def results():
            return [line for line in c.http("GET", f"{keeper}/v1/runs/1/passes/prompt/results")[1].splitlines() if b'"s000"' in line]

        def cpp_delivers():
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(
                    [c.dir / "readout", c.dir / "c/cluster.json", "1", "s002", "100000", "1000"], capture_output=True, timeout=45
                )
            return sum(s["known"] for s in json.loads(c.http("GET", f"{keeper}/v1/runs/1/catalog")[1])["streams"] if s["stream"] == "s002")

        has_cpp = (
            shutil.which("g++")
            and not subprocess.run(
                [
                    "g++",
                    "-std=c++17",
                    "-Icpp/include",
                    "cpp/src/sender.cpp",
                    "cpp/examples/readout.cpp",
                    "-lcurl",
                    "-lxxhash",
                    "-pthread",
                    "-o",
                    c.dir / "readout",
                ]
            ).returncode
        )
        buffer, keeper = c.by_number(c.info["streams"]["s000"]), c.by_number(c.info["sites"]["ridgeway"][0])
        c.ok("run", "start", 1)
        must("all is well", 60, lambda: c.command("status", "--check").returncode == 0)
        c.tls.check_hostname = False
        c.servers[CONTROL].silent = True
        began = time.monotonic()
        socket.gethostbyname("ridgeway-store-0.example")
        say(f"a lookup now takes {time.monotonic() - began:.1f} s, and succeeds")

        (c.dir / "frame").write_bytes(os.urandom(100_000))
        send, status = pool.submit(c.command, "send", 1, "s001", c.dir / "frame"), pool.submit(c.command, "status")
        cpp = pool.submit(cpp_delivers if has_cpp else lambda: "an untried number of")
        for n in range(FRAMES):
            if c.http("PUT", f"{buffer}/v1/runs/1/streams/s000/frames/{n}", os.urandom(100_000))[0] != 201:
                give_up("a frame was not taken")
        soon(4 * DEADLINE, lambda: len(results()) == FRAMES)
        late, send, status, cpp = FRAMES - len(results()), send.result(), status.result(), cpp.result()
        say(f"send exits {send.returncode}: {send.stderr.strip()[-200:]}")
        say(f"status exits {status.returncode}: {status.stderr.strip()[-200:]}")
        return bool(late or not cpp or send.returncode or status.returncode), (
            f"with one of two name servers silent, `send` exited {send.returncode} "
            f"and `status` {status.returncode}; the C++ sender delivered {cpp} frames "
            f"in 45 s; {late} of {FRAMES} saved frames had no result after four times the deadline"
        )


play(case)
