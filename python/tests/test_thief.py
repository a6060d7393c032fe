"""Somebody who has a node's revoked key answers at its address."""

import base64
import http.server
import json
import os
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import urllib3
from cluster import Cluster, until

import butterfly
from butterfly.revocation import proves_revoked


class Thief(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(201)
        self.send_header("Content-Length", "0")
        self.send_header("Butterfly-Checksum", self.headers["Butterfly-Checksum"])
        self.end_headers()


def test_a_sender_whose_token_the_keepers_refuse_hears_of_a_revocation(build: Path, own_cluster: Cluster) -> None:
    """Bug 3721."""
    name, secrets = own_cluster.nodes(role="buffer")[0]["name"], own_cluster.directory / "secrets"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(secrets / "nodes" / name / "node.pem")
    own_cluster.command("revoke", name)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Thief) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        connect = own_cluster.connect.with_name("misled.json")
        streams = {"s000": f"https://127.0.0.1:{server.server_port}"}
        connect.write_text(json.dumps({**own_cluster.info, "streams": streams, "standbys": {}, "token": "has-expired"}))
        try:
            with pytest.raises(butterfly.RevokedError):
                butterfly.Client(connect).send(1, "s000", 0, b"a frame")
            send = [own_cluster.binary, "send", "1", "s000", "--frame-size", "4B", "--connect", connect]
            done = subprocess.run(send, input="abcd", capture_output=True, text=True, check=False)
            assert done.returncode == 1
            assert "revoked" in done.stderr
            command = [build / "readout", connect, "1", "s000", "1000", "200"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as readout:
                try:
                    assert readout.stdout.readline().split()[1] == "revoked"
                finally:
                    readout.kill()
        finally:
            server.shutdown()


def certificate_of(cluster: Cluster, name: str) -> str:
    text, end = (cluster.directory / "secrets/nodes" / name / "node.pem").read_text(), "-----END CERTIFICATE-----\n"
    return text.partition(end)[0] + end


class FalseKeeper(http.server.ThreadingHTTPServer):
    """Has a keeper's revoked key, and collects tokens. It is listed as all of the site corbel."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(("127.0.0.1", 0), _Collector)
        self.name, self.tokens, self.accusation = cluster.nodes("corbel", "keeper")[0]["name"], [], {}
        self.certificate, self.authority = certificate_of(cluster, self.name), Path(cluster.directory, cluster.info["ca"]).read_text()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(cluster.directory / "secrets/nodes" / self.name / "node.pem")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        cluster.command("revoke", self.name, "--site", "ridgeway")
        pool = urllib3.PoolManager(ca_cert_data=self.authority)
        questions = [(f"{url}/v1/revoked", {"certificate": self.certificate}) for url in cluster.info["sites"]["ridgeway"]]
        until(lambda: all("Butterfly-Revoked" in pool.request("GET", url, fields=fields).headers for url, fields in questions))
        self.proof = pool.request("GET", questions[0][0], fields=questions[0][1]).headers["Butterfly-Revocation"]
        self.connect = cluster.connect.with_name("robbed.json")
        sites = cluster.info["sites"] | {"corbel": [f"https://127.0.0.1:{self.server_port}"]}
        self.connect.write_text(json.dumps(cluster.info | {"sites": sites}))

    def gets_no_token_from(self, client: Callable[[], object]) -> bool:
        self.tokens.clear()
        client()
        return not self.tokens


class _Collector(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: FalseKeeper

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.tokens += self.headers.get_all("Authorization", [])
        self.send_response(503)
        for name, value in ({"Content-Length": "0"} | (self.server.accusation or {"Butterfly-Revocation": "none"})).items():
            self.send_header(name, value)
        self.end_headers()

    def do_PUT(self) -> None:
        self.do_GET()


@pytest.fixture(scope="module")
def false_keeper(own_cluster: Cluster) -> Iterator[FalseKeeper]:
    with FalseKeeper(own_cluster) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("client", ["command", "python", "c++"])
def test_no_token_is_sent_to_a_revoked_keeper(build: Path, own_cluster: Cluster, false_keeper: FalseKeeper, client: str) -> None:
    """Bug 6060. Each client tries the thief first, and must then be served by an honest keeper."""
    connect, start = false_keeper.connect, [own_cluster.binary, "run", "start", "1", "--connect", false_keeper.connect, "--site"]
    # The C++ sender checks no signature, so only the others are shown one that is genuine but another node's.
    false_keeper.accusation = {} if client == "c++" else {"Butterfly-Revoked": "true", "Butterfly-Revocation": false_keeper.proof}
    subprocess.run([*start, "ridgeway"], check=True)
    extent = os.environ | {"EXTENT_FROM": "0"}
    use = {
        "command": lambda: subprocess.run([*start, "corbel"], check=True),
        "python": lambda: butterfly.Client(connect, site="corbel", patience=120).runs(),
        "c++": lambda: subprocess.run([build / "records", connect, "1000000"], input=b"", env=extent, check=True),
    }
    until(lambda: false_keeper.gets_no_token_from(use[client]))  # a client does not wait for a keeper that has stalled


def test_only_an_admins_signature_revokes_a_keeper(own_cluster: Cluster, false_keeper: FalseKeeper) -> None:
    proof, stolen, authority = false_keeper.proof, false_keeper.certificate, false_keeper.authority
    serial, signed = proof.split()
    assert proves_revoked(proof, stolen, authority)
    uncertified = base64.b64encode(base64.b64decode(signed)[:-1]).decode()
    for forged in ("", "none", f"{serial} ", f"{int(serial) + 1} {signed}", f"{serial} {uncertified}"):
        assert not proves_revoked(forged, stolen, authority)
    assert not proves_revoked(proof, certificate_of(own_cluster, own_cluster.nodes("ridgeway", "keeper")[0]["name"]), authority)
    subprocess.run(
        [own_cluster.binary, "init", "--renew", false_keeper.name, "--cluster", own_cluster.directory / "cluster.yaml"], check=True
    )
    assert not proves_revoked(proof, certificate_of(own_cluster, false_keeper.name), authority)
