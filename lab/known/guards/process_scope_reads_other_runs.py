"""An issuer's scope covers only what lies below its path, and beginning passes is no right to read (S16, TOK6).
A token may read only one pass of run 1, and has `compute.create`. It removes a tag that run 2
does not have, and is answered with that run's passes and parameters.
It also begins its pass with another's outputs as the input, which it could not name as a file, and
reads them there. The control's token lacks `compute.create`. It needs openssl."""

import base64
import http.server
import json
import ssl
import subprocess
import threading
import time

from cluster import need, until
from guards.kit import CONTROL, Site, play


def text(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def trust_an_issuer(c):
    """Starts an issuer on loopback, and returns a function that makes its tokens."""
    key, certificate = c.dir / "issuer.key", c.dir / "issuer.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=issuer",
            "-days",
            "2",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            key,
            "-out",
            certificate,
        ],
        check=True,
        capture_output=True,
    )
    modulus = bytes.fromhex(
        subprocess.check_output(["openssl", "rsa", "-in", key, "-noout", "-modulus"], text=True).strip().partition("=")[2]
    )

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            keys = {"keys": [{"kty": "RSA", "kid": "1", "alg": "RS256", "e": "AQAB", "n": text(modulus)}]}
            body = json.dumps(keys if self.path == "/keys" else {"issuer": url, "jwks_uri": url + "/keys"}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server, context = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    server.socket, url = context.wrap_socket(server.socket, server_side=True), f"https://127.0.0.1:{server.server_address[1]}"
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.configure(oidc={"issuer": url, "audience": "butterfly", "ca": str(certificate)})
    c.restart(c.keepers[:1])
    until("the keeper is ready", 60, lambda: c.call("GET", "/runs/1/passes/prompt")[0] == 200)

    def token(scope):
        claims = {"iss": url, "aud": "butterfly", "sub": "someone", "exp": int(time.time()) + 3600, "scope": scope}
        signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "1"}, claims))
        return signed + "." + text(subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", key], input=signed.encode()))

    return token


def case():
    with Site() as c:
        c.configure({"join": {"command": ["cat", "$BUTTERFLY_INPUT"]}})
        c.take(1, 2)
        c.take(2, 2)
        c.must("reprocess", 2, "blind", "--param", "offset=0.73519")
        token = trust_an_issuer(c)("storage.read:/runs/1/passes/mine" + ("" if CONTROL else " compute.create"))
        path = "runs/1/passes/prompt/streams/s000/frames/0"
        need([c.call("GET", p, token=token)[0] for p in ("/runs/2", "/" + path)] == [403, 403], "the token may read more than its path")
        need(c.call("PUT", "/runs/1/passes/mine", {"files": {"f": path}}, token=token)[0] == 403, "the token may name the output as a file")

        code, body = c.call("DELETE", "/runs/2/tags/none", token=token)
        begun, copy = c.call("PUT", "/runs/1/passes/mine", {"program": "join", "input": "prompt"}, token=token)[0], b""
        if begun == 201:
            c.must("wait", 1, "--pass", "mine", "--timeout", "60s")
            copy = c.http("GET", f"https://{c.keepers[0]['addr']}/v1/runs/1/passes/mine/streams/s000/frames/0", token=token)[1]
        leaks = [b"0.73519" in body, copy == c.http("GET", f"https://{c.keepers[0]['addr']}/v1/{path}")[1]]
        return (
            any(leaks),
            (
                f"the untagging gets {code}, with run 2's parameters: {leaks[0]}; the "
                f"pass gets {begun}, and gives the output that was denied: {leaks[1]}"
            ),
        )


play(case)
