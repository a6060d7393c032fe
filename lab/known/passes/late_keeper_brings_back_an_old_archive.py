"""A run that is not on tape is not deleted once the cluster file demands tape. Here a keeper that was down starts late, with the file before, which said `disk_only`."""
import http.server, threading, zlib
from common import *

bundles = {}


class DiskArchive(http.server.BaseHTTPRequestHandler):
    """It has every bundle, and no tape."""

    def do_GET(self):
        if (data := bundles.get(self.path)) is None:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Length", str(len(data)))
        self.send_header("Digest", f"adler32={zlib.adler32(data):08x}")
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(data)

    do_HEAD = do_GET


def serve_archive(c):
    key, certificate = c.dir / "archive.key", c.dir / "archive.pem"
    subprocess.run([*"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=archive -addext subjectAltName=IP:127.0.0.1".split(),
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(certificate)  # the nodes inherit it
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), DiskArchive)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.archive = f"https://127.0.0.1:{server.server_port}/raw"


with Small({"prompt": ["cat"]}, streams=1, workers=1, tune=serve_archive) as c:
    def restart(site, **keys):
        c.signal(c.pick(site, "keeper"), signal.SIGKILL)
        time.sleep(1)
        c.config["archive"] = {"url": c.archive, **keys}
        c.write_config()
        c.start(c.pick(site, "keeper"))
        await_(f"{site}'s keeper is back", 60, lambda: c.summary(site).get("settled"))
        time.sleep(5)  # in which it tells the ledger of its archive

    c.send([0])
    c.end("ridgeway", 1)
    c.cli("wait 1 --timeout 60s", must=True)
    for bundle in json.loads(c.cli("bundles 1 --json", must=True, lines=0).stdout):
        code, bundles["/raw/" + bundle["archive_path"]] = c.http("GET", f"{c.info['sites']['ridgeway'][0]}/v1/{bundle['path']}")
        setup(code == 200, f"a bundle was answered {code}")

    c.signal(c.pick("corbel", "keeper"), signal.SIGKILL)
    restart("ridgeway", disk_only=True)
    restart("ridgeway")
    await_("the deletion is refused for want of tape", 30, lambda: "not safe in the archive" in c.cli("run delete 1 --site ridgeway").text)

    restart("corbel", disk_only=True)
    deleted = within(10, lambda: c.cli("run delete 1 --site corbel").returncode == 0)
    purged = deleted and c.cli("run delete 1 --now --site ridgeway").returncode == 0
    verdict(deleted, f"the newest file demands tape, and the run, which is not on tape, is {'purged' if purged else 'deleted' if deleted else 'kept'}")
