"""Tokens that are renewed, or cannot be checked, in the Python client and the C++ sender."""

import base64
import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import urllib3
from cluster import Cluster

import butterfly


@pytest.fixture
def nobody() -> Iterator[str]:
    """A local address that refuses connections."""
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved.getsockname()[1]}"


def test_a_renewed_token_is_read_and_a_late_one_awaited(
    build: Path, own_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, nobody: str
) -> None:
    issued, held = own_cluster.directory / "secrets/tokens/detector", tmp_path / "token"
    held.write_text(issued.read_text())
    with monkeypatch.context() as patch:
        for name, value in {"BEARER_TOKEN_FILE": str(held), "https_proxy": f"http://{nobody}", "no_proxy": "", "NO_PROXY": ""}.items():
            patch.setenv(name, value)
        client, hasty = own_cluster.client(), own_cluster.client(patience=0)
        command = [build / "readout", own_cluster.directory / "secrets/connect.json", "1", "s000", "1000", "100"]
        readout = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with readout:
        try:
            assert " durable " in readout.stdout.readline(), "no client uses the proxy"
            client.send(1, "s001", 0, b"first")
            hasty.send(1, "s001", 1, b"first")
            renew = ["init", "--renew", "token:detector", "--cluster", own_cluster.directory / "cluster.yaml"]
            subprocess.run([own_cluster.binary, *renew], check=True)
            own_cluster.command("revoke", "token:detector", "--keep", issued, "--yes")
            denied = next(line for line in readout.stdout if "HTTP 401" in line)
            assert denied.startswith("sending frame")
            with pytest.raises(butterfly.StatusError, match="401"):
                hasty.send(1, "s001", 2, b"second")

            with monkeypatch.context() as patch:  # the renewal comes while the client waits for it
                patch.setattr(time, "sleep", lambda _: held.write_text(issued.read_text()))
                client.send(1, "s001", 2, b"second")
            outcomes = (line.split()[1] for line in readout.stdout if line[0].isdigit())
            assert set(itertools.islice(outcomes, 20)) == {"durable"}
            held.write_text("")  # as when it is being written in its place
            client.send(1, "s001", 3, b"second")
            assert set(itertools.islice(outcomes, 10)) == {"durable"}
        finally:
            readout.kill()


def test_one_keepers_denial_is_not_the_last_word(own_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    urlopen, client = urllib3.PoolManager.urlopen, own_cluster.client(site="ridgeway", token=own_cluster.info["token"])

    def denied_at_ridgeway(pool: urllib3.PoolManager, method: str, url: str, **options: object) -> urllib3.BaseHTTPResponse:
        if url.startswith(tuple(own_cluster.info["sites"]["ridgeway"])):
            options["headers"] = {"Authorization": "Bearer expired-by-this-clock"}
        return urlopen(pool, method, url, **options)

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", denied_at_ridgeway)
    client.start_run(2)
    assert client.catalog(2).site == "corbel"


def test_a_frame_whose_token_cannot_be_checked_is_repeated(build: Path, own_cluster: Cluster, nobody: str) -> None:
    own_cluster.reconfigure(lambda config: config.update(oidc={"issuer": f"https://{nobody}", "audience": "us"}))
    claims = {"iss": f"https://{nobody}", "aud": "us", "sub": "ada", "exp": int(time.time()) + 3600, "scope": "storage.create:/"}
    parts = ({"alg": "RS256", "kid": "1"}, claims, "a signature")
    token = ".".join(base64.urlsafe_b64encode(json.dumps(part).encode()).decode().rstrip("=") for part in parts)
    with pytest.raises(butterfly.UnreachableError, match="issuer"):
        own_cluster.client(token=token, patience=0.1).send(3, "s000", 0, b"a frame")

    command = [build / "readout", own_cluster.connect, "3", "s000", "1000", "100"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env={**os.environ, "BEARER_TOKEN": token}) as readout:
        try:
            assert "again: HTTP 503" in readout.stderr.readline()
        finally:
            readout.kill()
    own_cluster.client().send(3, "s000", 0, b"a frame")  # it has no loss record


def test_a_new_client_keeps_to_a_file_that_is_being_rewritten(
    own_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Bug 3729. fsspec makes a client for each address."""
    secrets, held = own_cluster.directory / "secrets", tmp_path / "token"
    held.write_text((secrets / "tokens/reader").read_text())
    (tmp_path / f"bt_u{os.geteuid()}").write_text("for-another-service")
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(held))
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path))
    for change in (lambda: None, lambda: held.write_text(""), held.unlink):
        change()
        butterfly.Client(secrets / "connect.json", patience=0).runs()
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(tmp_path / "never-written"))
    with pytest.raises(butterfly.StatusError, match="401"):
        butterfly.Client(secrets / "connect.json").runs()
