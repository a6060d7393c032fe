"""Somebody who has a buffer's revoked key takes frames with any token."""

import http.server
import json
import ssl
import subprocess
import threading
from pathlib import Path

import pytest
from cluster import Cluster

import butterfly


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
