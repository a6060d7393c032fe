"""Shared by the newer scripts of this folder. Run them from the root of a checkout.
They need PyYAML, openssl and the dependencies of python/pyproject.toml. Each names any other tool, and exits 2 without it."""

import os
import subprocess
import sys
from pathlib import Path

from cluster import need, until
from everyday.common import LEAN, run, tools

SOURCE = str(Path("python/src").resolve())
SLOW_GID = 4244


def shape(buffers=2, streams=2, rate="2MB/s", seconds=8):
    """A small cluster whose buffers hold some seconds of a rate."""
    return (
        LEAN.replace("nodes: 2", f"nodes: {buffers}")
        .replace("streams: 4", f"streams: {streams}")
        .replace("2MB/s", rate)
        .replace("buffer: 8s", f"buffer: {seconds}s")
    )


def python(c, script, *argv, interpreter=sys.executable, **options):
    """Runs a user's script with the checkout's package, as a process of its own."""
    return run(interpreter, "-B", "-c", script, *argv, env={"BUTTERFLY_CONNECT": c.connect, "PYTHONPATH": SOURCE}, **{"show": 0, **options})


def own_network():
    """Starts this script again in a network namespace of its own, which ends with it. It needs root."""
    if not os.environ.get("IN_OWN_NETWORK"):
        tools("unshare", "ip", "tc", "nft")
        need(os.geteuid() == 0, "this needs root")
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.check_call(["ip", "link", "set", "lo", "up", "mtu", "9000"])


def slow_link(megabits):
    """Caps what the processes of group SLOW_GID send. Nothing else is slowed, and nothing is dropped."""
    need(os.environ.get("IN_OWN_NETWORK"), "this is only for a namespace of the script's own")
    for line in (
        "qdisc replace dev lo root handle 1: htb default 0",
        f"class replace dev lo parent 1: classid 1:10 htb rate {megabits}mbit burst 256k cburst 256k quantum 60000",
    ):
        subprocess.check_call(["tc", *line.split()])
    rules = (
        f"table inet slow {{\n chain out {{\n type filter hook output priority 0\n meta skgid {SLOW_GID} meta priority set 1:10\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input="flush ruleset\n" + rules, text=True, check=True)


def carried():
    """The bytes that the capped link has carried."""
    words = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo", "classid", "1:10"], text=True).split()
    return int(words[words.index("Sent") + 1])


def two_contents(c, length=3):
    """Takes run 1, in which frame 0 of s000 is sent to its buffer and, with other bytes, to its standby. Gives both, by checksum."""
    import xxhash

    c.must("run start 1")
    c.run, contents = 1, [b"the first bytes", b"the second bytes"]
    for buffer, data in zip([c.info["streams"]["s000"], c.info["standbys"]["s000"][0]], contents, strict=False):
        need(c.http("PUT", f"{buffer}/v1/runs/1/streams/s000/frames/0", data)[0] == 201, "a buffer did not take its bytes")
    c.frames(1, [0], streams=["s001"])
    c.frames(1, range(1, length))
    c.must(f"run end 1 --frames {length}")
    until("the pass is in doubt", 90, lambda: "accept-doubt" in c.cli("wait 1 --timeout 5s", show=0).said)
    return {xxhash.xxh3_128_hexdigest(data): data for data in contents}
