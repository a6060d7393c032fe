"""Odd names and mistyped numbers."""

import subprocess
import sys
from pathlib import Path

import fsspec
import pytest
from cluster import Cluster, take_run, until

import butterfly


def test_a_wait_for_no_run_ends(own_cluster: Cluster) -> None:
    """Bug 2325."""
    client = own_cluster.client()
    for wait in (client.wait, lambda run: list(client.follow(run))):
        with pytest.raises(butterfly.NotFoundError):
            wait(2325)


def test_a_files_name_is_no_pattern(own_cluster: Cluster, tmp_path: Path) -> None:
    """Bug 2213."""
    names, task = ["adc0", "adc[0]", "adc[1]"], "runs/2213/passes/prompt/streams/s000/files/0"
    program = {"command": ["sh", "-c", "cat; cd $BUTTERFLY_OUTPUT_DIR; " + "; ".join(f"printf '{name}' > '{name}'" for name in names)]}
    own_cluster.reconfigure(lambda config: config["programs"].update(prompt=program))
    take_run(own_cluster.client(), 2213, 1)
    fs = fsspec.filesystem("butterfly", connect=own_cluster.connect)
    fs.get(fs.glob(f"{task}/*"), f"{tmp_path}/all/")
    assert sorted(path.read_text() for path in (tmp_path / "all").iterdir()) == names
    fs.get(f"{task}/adc[0]", tmp_path / "one")
    assert (tmp_path / "one").read_bytes() == fs.cat(f"{task}/adc[0]") == b"adc[0]"
    assert fs.glob(f"{task}/adc[0-9]") == [f"{task}/adc0"]
    with pytest.raises(FileNotFoundError):
        fs.get([f"{task}/adc0", f"{task}/adc[2]"], f"{tmp_path}/all/")


def test_a_stray_number_costs_readers_nothing(own_cluster: Cluster, tmp_path: Path) -> None:
    """Bug 2326."""
    client, stray = own_cluster.client(), 1_800_000_000
    client.start_run(2326)
    for frame in (0, stray):
        client.send(2326, "s000", frame, b"a frame")
    until(lambda: all(butterfly.Client(own_cluster.connect, site=site).run(2326).saved == 2 for site in own_cluster.info["sites"]))
    reader = """import butterfly, pyarrow, resource, sys
resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))
client = butterfly.Client(sys.argv[1])
print(*(frame.frame for frame in client.frames(2326, "s000")), client.manifest(2326)["state"].to_pylist().count("saved"))"""
    assert subprocess.check_output([sys.executable, "-c", reader, own_cluster.connect], text=True) == f"0 {stray} 2\n"
    subprocess.run([own_cluster.binary, "get", "2326", "--dir", tmp_path, "--connect", own_cluster.connect], timeout=60, check=False)
    assert len(list(tmp_path.iterdir())) == 2
