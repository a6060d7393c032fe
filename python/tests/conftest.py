import os
import shutil
import subprocess
import sys

import pytest
from cluster import REPOSITORY, Cluster


@pytest.fixture(scope="session")
def binary(tmp_path_factory):
    path = tmp_path_factory.mktemp("bin") / "butterfly"
    subprocess.run(["go", "build", "-o", path, "./cmd/butterfly"], cwd=REPOSITORY, check=True)
    return path


@pytest.fixture(scope="session")
def build(tmp_path_factory):
    """The directory in which cpp/ is built."""
    directory = tmp_path_factory.mktemp("cpp")
    configure = ["cmake", "-S", REPOSITORY / "cpp", "-B", directory, "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-Wall -Wextra -Werror"]
    if not shutil.which("cmake") or subprocess.run(configure).returncode != 0:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)("the C++ sender needs the packages that docs/readout.md lists")
    subprocess.run(["cmake", "--build", directory], check=True)
    return directory


def _cluster(binary, tmp_path_factory, edit=None):
    cluster = Cluster(binary, tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start("cat")
        if edit:
            cluster.reconfigure(edit)
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture(scope="session")
def cluster(binary, tmp_path_factory):
    """The cluster that most tests share, each with runs of its own. Its prompt program is `cat`."""

    def add_programs(config):
        command = [sys.executable, str(REPOSITORY / "python/tests/describe.py")]
        config["programs"] |= {
            "plain": {"command": list(command)},
            "resident": {"command": list(command), "resident": True},
            "shared": {"command": list(command), "shared": True},
        }
        for name in ("plain", "resident", "shared"):
            loading = [sys.executable, str(REPOSITORY / "python/tests/loading.py")]
            config["programs"][f"loading-{name}"] = config["programs"][name] | {"command": loading}

    yield from _cluster(binary, tmp_path_factory, add_programs)


@pytest.fixture(scope="module")
def own_cluster(binary, tmp_path_factory):
    """A cluster for one file's tests, which may break it."""
    yield from _cluster(binary, tmp_path_factory)


@pytest.fixture(scope="module")
def splitting_cluster(binary, tmp_path_factory):
    """A cluster that has the program of docs/outputs.md."""
    script = tmp_path_factory.mktemp("program") / "split.py"
    script.write_text((REPOSITORY / "docs/outputs.md").read_text().split("```py\n")[1].partition("```")[0])
    program = {"command": [sys.executable, str(script)], "shared": True}
    yield from _cluster(binary, tmp_path_factory, lambda config: config["programs"].update(split=program))


@pytest.fixture(autouse=True)
def no_settings_of_the_user(monkeypatch):
    for name in ("BEARER_TOKEN", "BEARER_TOKEN_FILE", "XDG_RUNTIME_DIR", "BUTTERFLY_SITE", "BUTTERFLY_CONNECT"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("BUTTERFLY_CONNECT", str(cluster.connect))
    with cluster.client() as client:
        yield client
