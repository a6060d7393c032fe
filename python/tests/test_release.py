"""A release is built from a copy of the source, installed away from it in each documented way, and used."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import REPOSITORY, Cluster
from guides import blocks, write_cpp_readout

pytestmark = [
    pytest.mark.timeout(1800),  # with an empty cache, Go compiles everything
    pytest.mark.skipif(
        os.environ.get("CI") != "true" and not all(map(shutil.which, ["dpkg", "cmake", "systemd-sysusers"])),
        reason="a release needs dpkg, cmake and systemd",
    ),
]

[VERSION, *_] = re.findall(r"^## (\d+\.\d+\.\d+)$", (REPOSITORY / "CHANGELOG.md").read_text(), re.MULTILINE)
MODULE = "github.com/halcyon-daq/butterfly"
LIKE_THE_RELEASE = {"CGO_ENABLED": "0", "GOFLAGS": "-trimpath -modcacherw"}  # so that Go's cache is used again


def run(*command: object, cwd: Path, **environment: object) -> str:
    env = os.environ | {name: str(value) for name, value in environment.items()}
    return subprocess.run(list(map(str, command)), cwd=cwd, env=env, check=True, stdout=subprocess.PIPE, text=True).stdout


def unpack(release: Path, pattern: str, into: Path) -> None:
    [archive] = release.glob(pattern)
    run("tar", "--extract", "--strip-components=1", "--file", archive, cwd=into)


def python_with(package: object, directory: Path) -> Path:
    python, pins = directory / "env/bin/python", REPOSITORY / "python/tests/requirements.txt"
    run("uv", "venv", "--quiet", "--python", sys.executable, "env", cwd=directory)
    run("uv", "pip", "install", "--quiet", "--python", python, "--constraints", pins, package, cwd=directory)
    return python


@pytest.fixture(scope="module")
def source(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A git repository with the source as it stands, committed or not."""
    origin, clone = tmp_path_factory.mktemp("origin"), tmp_path_factory.mktemp("source")
    git = ["git", "--git-dir", origin, "--work-tree", REPOSITORY, "-c", "user.name=test", "-c", "user.email=test@example.org"]
    run("git", "init", "--quiet", "--bare", "--initial-branch=main", cwd=origin)
    run(*git, "add", "--all", cwd=REPOSITORY)
    run(*git, "commit", "--quiet", "--message", "The source", cwd=REPOSITORY)
    run("git", "clone", "--quiet", origin, ".", cwd=clone)
    return clone


@pytest.fixture(scope="module")
def release(source: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    dist = tmp_path_factory.mktemp("dist")
    run(source / "scripts/release", ".", cwd=dist)
    assert run("sha256sum", "--check", "SHA256SUMS", cwd=dist).count(": OK") == 4
    return dist


@pytest.fixture(scope="module")
def machine(release: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The root of an empty system, in which dpkg has installed the package."""
    root = tmp_path_factory.mktemp("machine")
    for directory in ("etc", "var/lib/dpkg"):
        (root / directory).mkdir(parents=True)
    outside = ["--force-script-chrootless,depends,not-root,bad-path", "--log=dpkg.log"]
    run("dpkg", "--root", root, *outside, "--install", *release.glob("*.deb"), cwd=root)
    return root


@pytest.fixture(scope="module")
def installed(machine: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(machine / "usr/bin/butterfly", tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


def test_the_package_has_what_its_units_name(machine: Path) -> None:
    units = machine / "usr/lib/systemd/system"
    shared = (units / "butterfly-.service.d/node.conf").read_text()
    [command], [user] = re.findall(r"ExecStart=/(\S+)", shared), re.findall(r"User=(\S+)", shared)
    assert run(machine / command, "version", cwd=machine).startswith(f"butterfly {VERSION} ")
    assert re.search(f"^{user}:", (machine / "etc/passwd").read_text(), re.MULTILINE)
    assert len(list(units.glob("butterfly-*@.service"))) == 5


def test_the_binaries_are_static(release: Path, tmp_path: Path) -> None:
    unpack(release, f"butterfly-{VERSION}-linux-*.tar.gz", tmp_path)
    for binary in ("bin/butterfly", "bin/butterfly-lab"):
        assert "no dynamic section" in run("readelf", "--dynamic", binary, cwd=tmp_path, LC_ALL="C")
        assert "Usage" in run(binary, "--help", cwd=tmp_path)
    assert "-tags=openssl," in run("go", "version", "-m", "bin/butterfly", cwd=tmp_path)


def test_the_wheel_takes_the_guides_run_to_done(release: Path, installed: Cluster, tmp_path: Path) -> None:
    python = python_with(release / f"butterfly-{VERSION}-py3-none-any.whl", tmp_path)
    run(python, "-c", "\n".join(blocks("docs/python.md", "python")), cwd=tmp_path, BUTTERFLY_CONNECT=installed.connect)
    installed.command("wait", 7)
    assert installed.command("get", 7, "s002", 1, "--pass", "prompt") == subprocess.check_output("cksum", input=b"some bytes")


def test_a_readout_finds_the_installed_sender(release: Path, installed: Cluster, tmp_path: Path) -> None:
    unpack(release, "butterfly-sender-*.tar.gz", tmp_path)
    write_cpp_readout(installed, tmp_path, 900)
    (tmp_path / "CMakeLists.txt").write_text(f"""cmake_minimum_required(VERSION 3.21)
        project(readout CXX)
        find_package(butterfly {VERSION} EXACT REQUIRED)
        add_executable(readout guide.cpp)
        target_link_libraries(readout butterfly::sender)""")
    run("cmake", "-S", ".", "-B", "build", f"-DCMAKE_PREFIX_PATH={tmp_path}", cwd=tmp_path)
    run("cmake", "--build", "build", cwd=tmp_path)
    run("build/readout", cwd=tmp_path)
    assert installed.client().get(900, "s000", 0) == b"a"


def test_python_installs_from_a_git_address(source: Path, installed: Cluster, tmp_path: Path) -> None:
    python = python_with(f"git+{source.as_uri()}#subdirectory=python", tmp_path)
    script = """if True:
        import butterfly
        client = butterfly.Client(patience=120)
        client.start_run(901)
        for stream in client.streams:
            client.send(901, stream, 0, b"a")
        client.end_run(901, frames=1)
        print(client.wait(901).done)"""
    assert run(python, "-c", script, cwd=tmp_path, BUTTERFLY_CONNECT=installed.connect) == "4\n"


def test_go_installs_from_a_git_address(source: Path, installed: Cluster, tmp_path: Path) -> None:
    run("go", "mod", "download", cwd=source)
    downloads = Path(run("go", "env", "GOMODCACHE", cwd=source).strip()) / "cache/download"
    go = Path(run("go", "env", "GOROOT", cwd=source).strip()) / "bin/go"
    no_network = {
        "GIT_CONFIG_COUNT": 1,
        "GIT_CONFIG_KEY_0": f"url.{source.as_uri()}.insteadOf",
        "GIT_CONFIG_VALUE_0": f"https://{MODULE}",
        "GOPRIVATE": MODULE,
        "GOPROXY": downloads.as_uri(),
        "GOSUMDB": "off",
        "GOMODCACHE": tmp_path / "modules",
    }
    run(go, "install", f"{MODULE}/cmd/butterfly@main", cwd=tmp_path, GOBIN=tmp_path, **LIKE_THE_RELEASE, **no_network)
    assert json.loads(run("./butterfly", "status", "--json", "--connect", installed.connect, cwd=tmp_path))


def test_the_readme_can_be_pasted_as_one_block(source: Path, tmp_path: Path) -> None:
    [block] = [block for block in blocks("README.md", "sh") if "butterfly up" in block]
    script = "trap 'kill $!; wait' EXIT\n" + block.replace("/tmp/halcyon", str(tmp_path / "halcyon"))
    script += "./butterfly get 1 s002 3 | sha256sum"
    *_, result, expected = run("bash", "-e", "-o", "pipefail", "-c", script, cwd=source, **LIKE_THE_RELEASE).splitlines()
    assert result == expected
