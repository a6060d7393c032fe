"""The recipes of docs/readout.md, against a real cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

import requests
import zmq
from cluster import Cluster, until
from guides import blocks

# As DUNE, ALICE and LCLS name their files.
NAMES = [
    "np04hd_raw_run027980_0001_dataflow0_datawriter_0_20240717T120000.hdf5",
    "o2_ctf_run00544013_orbit0012345678_tf0000000123_epn101.root",
    "xpptut15-r0054-s001-c000.xtc2",
]


def read(cluster: Cluster, run: int, frame: int) -> tuple[bytes, dict[str, str]]:
    url = f"{cluster.info['sites']['corbel'][0]}/v1/runs/{run}/streams/s000/frames/{frame}"
    headers = {"Authorization": f"Bearer {cluster.info['token']}"}
    answer = until(lambda: requests.get(url, headers=headers, verify=cluster.info["ca"]))
    return answer.content, json.loads(answer.headers["Butterfly-Attributes"])


def test_a_zeromq_socket(own_cluster: Cluster) -> None:
    [recipe] = blocks("docs/readout.md", "python")
    with zmq.Context() as context, context.socket(zmq.PUSH) as source:
        address = f"127.0.0.1:{source.bind_to_random_port('tcp://127.0.0.1')}"
        script = recipe.replace("readout:5555", address).replace("tpc-0", "s000")
        source.sndtimeo = 120_000
        with subprocess.Popen([sys.executable, "-c", script], env=os.environ | {"BUTTERFLY_CONNECT": str(own_cluster.connect)}) as bridge:
            for frame in range(100):
                head = {"run": 6, "frame": frame, "attributes": {"time": f"2027-01-04T10:00:00.{frame:02}Z"}}
                source.send_multipart([json.dumps(head).encode(), b"%d" % frame])
            source.send_multipart([b"", b""])
    assert bridge.returncode == 0
    for frame in range(100):
        assert read(own_cluster, 6, frame) == (b"%d" % frame, {"time": f"2027-01-04T10:00:00.{frame:02}Z"})


def test_a_directory_of_files(own_cluster: Cluster, tmp_path: Path) -> None:
    follow, deliver = blocks("docs/readout.md", "sh")
    (spool := tmp_path / "spool").mkdir()
    environment = os.environ | {"BUTTERFLY_CONNECT": str(own_cluster.connect), "PATH": f"{own_cluster.binary.parent}:{os.environ['PATH']}"}
    follow, deliver = (recipe.replace("/data/tpc-0", str(spool)).replace("tpc-0", "s000") for recipe in (follow, deliver))
    with subprocess.Popen(["sh", "-c", f"exec {follow}"], env=environment) as sender:
        try:
            for frame, name in enumerate(NAMES):
                (tmp_path / name).write_text(name)
                subprocess.run(["sh", "-c", deliver], cwd=tmp_path, env=environment | {"file": name}, check=True)
                assert read(own_cluster, 7, frame) == (name.encode(), {"name": name, "beam": "10x100"})
        finally:
            sender.terminate()
    own_cluster.command("send", 8, "s000", *(tmp_path / name for name in NAMES))
    assert [read(own_cluster, 8, frame)[1] for frame in range(3)] == [{"name": name} for name in NAMES]
